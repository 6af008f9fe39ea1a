# copy-aged-by-a-pause

**State.** Fixed, in every format. No record was lost, and no answer was wrong. It was what was left of [volume-aged-by-a-pause](volume-aged-by-a-pause.md).

**Found by** the simulator: seed 8512500000007000112 at `5df70c8c`. The seed also fails without that commit's change.

**How it showed.** An entry had left one node's long log when it was 18.9 s old, and `keep-log` was 20 s. The node had received the entry in a copy of its shard, near the end of a pause of 4.1 s.

**Cause.** `Staged.receive` in `storage/longlog/copy.go` dated a copy by the log's clock plus its lag. Only `core.age` sets the lag, and the core had not run since the pause began.
So the copy aged by the pause once the stopwatch caught up, which it does by at most 4 s. With the lag set by hand just before the copy arrives, the seed tells the same story and passes.

The simulator lets a paused node receive a copy. A real node can do the same while only its core is stalled, or if the receiver wakes before the core. This has not been tried on real nodes.

**Fix.** The receiver reads the monotonic clock itself, and adds the time since the lag was last set, up to those 4 s (`arrival` in the same file).

We first dated every copy 4 s later, which needs no clock. But a copy then no longer ages like its original, and the error grows with each move of the shard.

**Test.** `TestACopyThatArrivesDuringAPauseIsKeptItsFullTime` in `storage/longlog` fails without the fix, and so does the seed.
