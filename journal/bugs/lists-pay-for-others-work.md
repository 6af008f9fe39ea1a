# lists-pay-for-others-work

**State.** Fixed.

**Found by** [an independent test of lists](../runs/lists-and-diagnosis.md), and again by floods of one token's reads.

**How it showed.** Beside 5,000 writes a second, 46 of 177 pages were refused. Beside one token's batch reads, nearly all of another name's were.

**Cause.** On a busy node a list rests for ten times as long as it has worked, up to a second. But it gives up its processor after every twelve shards, and the time until it got that back counted as its work: up to 0.5 s, for 0.2 ms of its own.

**Fix.** That time is left out (`node/list_source.go`). Names also [take turns](../fair-shares.md) at the readers of each node, where they did so only at the node that was asked.

**Cost.** Lists now get the tenth of a busy node's processors that the manual gives them. Their waits for the disk still count as work, and beyond that tenth they are still refused. The first test, which had a slow disk, was not repeated.

**Test.** `TestAListDoesNotPayForTheTimeThatItYields` in `node`.
