# second-shortening-drops-outcomes-early

**State.** Fixed.

**Found by** an independent test of the settings.

**How it showed.** `keep-outcomes` was shortened, put back, shortened and put back again, each time in time. An outcome was gone.

**Cause.** A shortening was carried out as a made-up gap in the shard's time (`once/times.go`). An undoing left that gap, and the next shortening ran into it. So did [an earlier outage's gap](shorter-keep-outcomes-waits-for-an-old-outage.md) stand in a shortening's way, as a shard has room for one.

**Fix.** A change of the setting is now logged as what it is (`once/kept.go`). Outcomes go by the span in force until a shorter one has been wanted for its own length, so an undone slip leaves no trace. To set the gap anew at each shortening was the first idea. It still dropped outcomes early if the second span was longer than the time since the first, and kept them twice as long after an undoing. While a change is under way, each entry has up to 50 bytes more. That is part of format 6. A gap that format 5 made up still counts as an outage, which can only make outcomes go late.

**Two mistakes in that fix,** both found by an independent test. An idle shard did not log an undoing or a lengthening, so it weighed the next shortening as if that had never been. It now logs each change.
And each step of a series of small shortenings began the wait anew. So the one that is due first is kept beside the latest. To keep only that one made the latest late, as the drawn series showed. Any between the two may still be late, until the latest is due.

**Test.** `TestAnIdleShardLogsEachChangeOfKeepOutcomes` in `internal/engine/owner`, and `kept_test.go` in `internal/engine/once`, which also draws series of settings and outages.
