# left-out-disk-vouches

**State.** Fixed. It was a price of [sidelining](../sidelining.md), which only format 5 has.

**Found by** argument, when sidelining was designed. An independent test showed it on real processes, and found that it needs no `do-without`.

**How it shows.** n3 is sidelined, and n1's volume is snapshotted. n2 goes down, n3 returns, and the operator does without n2. n1 and n3 acknowledge a write.
While n3 is down again, n2 starts on its own disk, and n1 reboots on the snapshot. They serve a total of 40, where 80 was acknowledged.

The same happens if n2 runs on an empty disk in place of the `do-without`, and later gets its old one back. Two of three nodes' disks have then gone back, and nobody has accepted a loss. 1.1.0 waits for n3 there.

**Cause.** A sidelined voter stands in for one that is given up or has lost its replica. The disk that was left out can't know that, and still vouches that n3 was sent nothing.

**Why no rule mends it.** n1 and n2 have the same disks, and no marks in memory, after a loss of power at the moment of the snapshot. Sidelining exists so that they serve then.
The only other way is never to let n3 stand in, and one lost disk would then take a forced recovery.

**Tried.** We spared a sidelined voter only if another player's node takes part already. This bug's script then passes, and so does that of [old-disks-spare-the-survivor](old-disks-spare-the-survivor.md).
But the history that looks the same then waits too: a loss of power beside one dead machine stops the shard until an operator accepts a loss. Four stories failed. Nor does it help if n2 was only cut off. No fix is left that keeps that promise.

**Fix.** [That promise is given up](../no-sidelining.md). A replica in doubt waits for all voters, however long one has been away. So n1 and n2 wait for n3.

**Cost.** While one node is down, a reboot of another stops the shards that they share, as in 1.1.0.

**Test.** `TestDiskThatWasLeftOutHidesNoWrite` in `internal/verify/sim` plays both ways. On real processes the two nodes now give no answer, where they gave 40.
