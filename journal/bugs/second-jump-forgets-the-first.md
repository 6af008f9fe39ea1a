# second-jump-forgets-the-first

**State.** Fixed, in format 4.

**Found by** an independent test of the fixes for ties. Its script was lost, and written again from the name.

**How it showed.** One slow clock held the time back by 55 s while a node was down, and a record got 100 s to live. The time jumped, and [the deadline was put off](end-of-a-tie-erases-records-early.md). After `--keep-outcomes` it jumped again, by 6 s. The record was erased after 45 s.

**Cause.** Nodes kept one skip, which gave way to a later one once no outcome needed it. Records may last for longer.
Likewise, a restored cluster went by the longer of its own skip and the old cluster's, and not by their sum.

**Fix.** A skip has two parts: the latest jump, and the sum of all earlier ones (`base/cluster/lag.go`). A deadline makes up for each that covers it. Notes of the time, heartbeats, manifests and the map carry both.

**Cost.** From the third jump on, the earlier ones count as one: a deadline that was set anywhere from the first to the last of them is put off by their sum. So do two jumps within `--keep-outcomes`, of which one may be from before a restore.
Heartbeats that tell of doubts are 4 bytes longer, and about 20 more after a second jump.

**Test.** `TestEachDeadlineMakesUpForItsOwnJump` and `TestARestoredClustersOwnJumpsCountFromItsFence` in `internal/engine/clock`.
