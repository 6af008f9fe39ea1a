# cold-copies-crawl

**State.** Fixed.

**Found by** [a fill at full speed](../runs/quiet-machine.md#an-old-store), on slow disks and with 6 s of log.

**How it showed.** A node fell behind after ten seconds, and was still taking copies three minutes later.

**Cause.** A fill goes as fast as two nodes can, so the third may lag by more than so short a log. It then needs a copy of every shard, which is right.
But an overloaded node gives copies a tenth of its processors, and measured their work by the wall clock. A small shard's copy is dozens of reads of the disk, one after another.
So the nodes rested for those waits too, and the busier the disk was, the longer.

**Fix.** A copy runs on a thread of its own, and is charged that thread's CPU time.

We stopped one of three nodes for 7 s, in a fill of 2 million parcels with `--retained-log 128MiB`. All three shared four cores of a crowded machine, and these are single runs.

| | Before | After |
|---|--:|--:|
| Shards a second from one sender, during the fill | 7 | 24 |
| Its copies that were left when the fill ended, of 1,000 | 940 | under 180 |

A refill of 2.2 GB with no load went from 45 s to 30 there.

**Cost.** Up to eight copies now wait for the disk at once, and they get their whole tenth. On those shared cores the fill took 60 s for 39, but all nodes were ready 15 s sooner.

**Test.** `TestACopyDoesNotRestForItsWaitsForTheDisk` in `node`.
