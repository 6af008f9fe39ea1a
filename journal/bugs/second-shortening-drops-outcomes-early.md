# second-shortening-drops-outcomes-early

**State.** Fixed.

**Found by** an independent test of the settings.

**How it showed.** `keep-outcomes` was shortened, put back, shortened and put back again, each time in time. An outcome was gone.

**Cause.** A shortening was carried out as a made-up gap in the shard's time (`once/times.go`). An undoing left that gap, and the next shortening ran into it. So did [an earlier outage's gap](shorter-keep-outcomes-waits-for-an-old-outage.md) stand in a shortening's way, as a shard has room for one.

**Fix.** A change of the setting is now logged as what it is (`once/kept.go`). Outcomes go by the span in force until a shorter one has been wanted for its own length, so an undone slip leaves no trace. To set the gap anew at each shortening was the first idea. It still dropped outcomes early if the second span was longer than the time since the first, and kept them twice as long after an undoing. While a change is under way, each entry has up to 25 bytes more. That is part of format 6. A gap that format 5 made up still counts as an outage, which can only make outcomes go late.

**Test.** `kept_test.go` in `internal/engine/once`, which also draws series of settings and outages.
