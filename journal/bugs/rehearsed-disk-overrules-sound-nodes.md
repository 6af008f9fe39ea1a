# rehearsed-disk-overrules-sound-nodes

**State.** Fixed as far as the loss goes. The sound nodes still stop, until an operator decides: they can't know better. 1.0.0 has it.

**Found by** an independent test of the third round of fixes to maps.

**How it showed.** A recovery is rehearsed on a copy of the stopped n3, which then starts on that copy. The serving n1 and n2 took its map, and `shard recover --accept-loss` then lost a write that only they had.

**Cause.** A copy of a stopped disk fails no mark, and one such peer's word was enough for a recovery. n1 and n2 see just what [old machines](old-machines-never-hear-of-recovery.md) see after a real one, and earlier fixes had guessed each way in turn.

**Fix.** They no longer guess (`catalog/dispute.go`). They stop serving, keep their data and their map, also across restarts, and name the step: `waybill catalog decide real` or `rehearsal`. `shard recover` refuses meanwhile.
So that a real recovery stops no sound node, that verb issues a generation only once all nodes follow the catalog that it has rebuilt.

**Cost.** Availability: one disk from a rehearsed recovery stops all nodes that hear of it, and every old disk needs that step after a real one.
A working catalog with two nodes on it counted as proof for a while. Since [the lineage](../lineage.md), only a node's own answer to the recovery does.

**Why the stop stays.** Take two histories. In both, n1 and n2 run on, while on another network two empty machines take their names and addresses, and the shard is recovered from n3's data. That disk then meets n1 and n2.
In the first this was a rehearsal. In the second n1 and n2 were cut off and given up, and the new machines go on serving the real clients. Every disk and packet is the same in both, and only the operator knows which side the clients mean.
If n1 and n2 serve on in the first, they do in the second, and lose each write that they confirm. Three ways round that were weighed:

| Serve on if | Fails because |
|---|---|
| we are most nodes, and never stopped | so are machines behind a cut. |
| the other lineage has taken no write | its lone disk can't know that. The two machines that it left are a majority, and may take one at any time. |
| the recovery was flagged as a rehearsal | it helps only an operator who did not forget the flag, and loses writes if a copy with the flag is later made the real cluster. |

**Tried.** Three more rules [were built](../runs/serve-beside-a-rival.patch), and run on real processes. Each has a mirror script, in which the recovery is the real one and acknowledges a write.
Today's program passes all three mirrors. With its rule, each got a strong read without that write, 20 s after the old machines had met the survivor.

| Rule | Gains | Its mirror |
|---|---|---|
| After an unproven start, a disk shows its map to no other lineage until a node of its own answers | This bug's script passes. | The real survivor is moved to where the old machines run. |
| A caller from an unknown address is ignored while all our own nodes run on our map | [The running copy's](running-copy-stops-real-nodes.md) passes. | The real recovery began from a copy, at other addresses, and all the old machines return. |
| Only the shards that the rival has revived are closed | The others serve on. | The real recovery began from snapshots of three nodes of five. A shard on those needed no revival, and two of its old machines still run. |

So the argument covers all shards. One that was not revived has a majority here only if the rival runs it on copies, or has lost it. Either way `decide real` sets aside whatever it acknowledges here.

**With a new id.** `waybill detach` [gives a copy a cluster id of its own](../operator-moves-catalogs.md#a-new-id-for-a-copy), and the manual now makes that the first step of a rehearsal. The real nodes take neither a map nor a packet from such a copy.
That ends the bug for whoever takes the step (`TestDiskOfADetachedRehearsalStopsNobody` in `test`). A copy that keeps the id still looks like the survivor of a real recovery, so the argument above holds for it, and so does the expected failure.

**Test.** `TestRehearsedDiskOverrulesNobody` in `test`. `TestALoneDisksRecoveryIsNeitherTakenNorIgnored` and its story in `internal/control/catalog`.
`test/known/rehearsed-disk-overrules-sound-nodes` shows that the sound nodes stop, and is expected to fail.
