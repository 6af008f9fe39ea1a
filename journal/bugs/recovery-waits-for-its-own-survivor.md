# recovery-waits-for-its-own-survivor

**State.** Fixed. It was never released.

**Found by** an independent test of the fix of [blanked-tail-loses-writes](blanked-tail-loses-writes.md), which brought it.

**How it showed.** Two disks of three were lost, and the third was salvaged, or its log's end had turned to zeros. `shard recover --accept-loss` never ended, and did not say why.

**Cause.** Each new replica on a disk in doubt was in doubt too, also the first of a generation. That is a sole voter, which on a cut log waits for an operator's leave.

**Fix.** A generation's first replica starts without doubt (`core/replace.go`): it is offered only once, so it has no past to forget.
And while any replica waits for an operator, as that of a shard which is not lost may, `shard recover` says for whom, and which command ends the wait.

**Cost.** None. If the survivor's process restarts before its disk's doubt has ended and before the shard has more voters, that is a start on a cut log like any other, and takes the `do-without` that the verb names.

**Test.** `TestRecoveredReplicaDoesNotWaitForItsOwnCutLog` in the simulator. `TestRecoveryDoesNotWaitForASurvivorWhoseLogCountsAsCut` and `TestRecoverNamesAWaitThatOnlyAnOperatorCanEnd` in `test`.
