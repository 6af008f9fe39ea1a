# laggard-ends-second-copy

**State.** Open.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** n3 is paused while n1 and n2 acknowledge 60 MB and one last write, and wakes behind a link of 16 Mbit/s. A bit flips in n1's log,
so n1 sets its data aside, with that write whole in it, and its disk is filling. "A majority of each shard has all of its writes",
so n1 deletes the folder. But it counts n3, which answers and has almost nothing: the write is left on n2 alone.

**Cause**, by the lines of 1.0.0. internal/control/survey/survey.go:109 `Holders` counts a voter that answers, however far behind; internal/node/setaside.go:43 (`Held`). Same root as ready-while-far-behind.

**Fix.** None has been tried yet.

**Test.** `test/known/laggard-ends-second-copy`, which is expected to fail.
