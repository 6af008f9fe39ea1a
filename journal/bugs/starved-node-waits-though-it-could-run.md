# starved-node-waits-though-it-could-run

**State.** Fixed. No release has it.

**Found by** an independent test of [the ballast](../ballast.md).

**How it showed.** In a node's first minute, another program filled its disk during a checkpoint. The node failed, and then waited for room with over 2 MB to hand. A start by hand ran.

**Cause.** Any lack of room in the first minute counted as a start that had failed. The next then waits for its whole ballast and 1 MiB more.

**Fix.** A run that has held its whole ballast has not failed to start, so the next does not wait (`node/setaside.go`). If that one fails without having held it, the node waits as before.

**Cost.** One more start on a disk that is really too full. A node that runs on part of its ballast, and spends it within a minute of its start, still waits for all of it.

**Test.** `TestANodeWhoseDiskFillsSoonAfterItsStartTriesAnother` in `node`.
