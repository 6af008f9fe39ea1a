# moved-node-and-old-disk-wait-for-ever

**State.** Fixed by [ancestry](../ancestry.md). 1.1.0 has it, and the paragraphs up to The last fix tell of that version.

**Found by** an independent test of the [new rule for restarts](../old-disks.md#the-rule), before its release.

**How it showed.** n2's volume was rolled back at a reboot, and its only witness n1 was moved with `cp -a`. All nodes ran, and no shard served.

**Cause.** A copy is suspect, so its mark condemned nobody by itself, and the unproven n2 ignored its packets. n1 stayed suspect for want of n2's word.

**Fix.** The reason to distrust a copy is that it may have run among other copies. That adds a boot to both disks. So a suspect peer is believed if its mark is of a boot that we remember, or if all its runs since we saw it were proven, but for the present one (`liveness/witness.go`). A disk in doubt then heeds it and keeps its data, as the peer needs its word. A disk that passed for proven is set aside.
To heed every suspect peer would have let a rehearsal's log win once the others had rebooted.

At first any restart of the witness counted against it, and we took that for unavoidable. But a copy's first start is never proven, so a disk [now notes which were](copy-of-a-stopped-node-condemns-sound-ones.md).

**Cost.** If the disk has gone back beyond a restart, and the copy had already been moved or rebooted once since that disk saw it, the marks are those of a rehearsal. Unless another node has a mark against it, both still wait, and [an operator must say which is bad](../../docs/repair/node.md#shards-wait-for-an-absent-node).
These two histories leave the same marks, with n3 away in both:

1. n2 is snapshotted, and the two take a write. n1 is moved with `cp`, and n2 restarts. n2 is rolled back, and n1 is moved again. n1's log is the true one.
2. n1 and n2 are copied. The copies start elsewhere, and take a write as a rehearsal. The copy of n1 is then put in the place of n1, and n2 reboots. n1's log has a write that must not apply.

**The last fix.** The witness's trail has all that the old disk took part in, so that is behind. In the second history under Cost the real n2 has not served since the copy, and the copy's write prevails. No acknowledged write of the real cluster is lost.

**Test.** `TestOldDiskIsSeenOnlyByADirectoryThatWasMoved` in `internal/verify/sim`.
