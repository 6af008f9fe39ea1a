# rehearsed-disk-overrules-sound-nodes

**State.** Fixed as far as the loss goes. The sound nodes still stop, until an operator decides: they can't know better. 1.0.0 has it.

**Found by** an independent test of the third round of fixes to maps.

**How it showed.** A recovery is rehearsed on a copy of the stopped n3, which then starts on that copy. The serving n1 and n2 took its map, and `shard recover --accept-loss` then lost a write that only they had.

**Cause.** A copy of a stopped disk fails no mark, and one such peer's word was enough for a recovery. n1 and n2 see just what [old machines](old-machines-never-hear-of-recovery.md) see after a real one, and earlier fixes had guessed each way in turn.

**Fix.** They no longer guess (`catalog/dispute.go`). They stop serving, keep their data and their map, also across restarts, and name the step: `waybill catalog decide real` or `rehearsal`. `shard recover` refuses meanwhile.
So that a real recovery stops no sound node, that verb issues a generation only once all nodes follow the catalog that it has rebuilt.

**Cost.** Availability: one disk from a rehearsed recovery stops all nodes that hear of it, and every old disk needs that step after a real one.
A working catalog with two nodes on it counted as proof for a while. Since [the lineage](../lineage.md), only a node's own answer to the recovery does.

**Test.** `TestRehearsedDiskOverrulesNobody` in `test`. `TestALoneDisksRecoveryIsNeitherTakenNorIgnored` and its story in `internal/control/catalog`.
`test/known/rehearsed-disk-overrules-sound-nodes` shows that the sound nodes stop, and is expected to fail.
