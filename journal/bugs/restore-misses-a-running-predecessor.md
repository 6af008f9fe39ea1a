# restore-misses-a-running-predecessor

**State.** Fixed. 1.4.0 has it for a real restore.

**Found by** an independent test of the operator's tools.

**How it showed.** A rehearsal was backed up beside the live cluster, and the next restore listed both alike. Given the rehearsal's id, it succeeded while the live cluster ran, and one id had two outcomes.

**Cause.** The restore replaced its source's predecessors, but looked only for the source and [its successors](restore-misses-a-running-successor.md).

**Fix.** It looks for every cluster that it replaces and that has a backup there, and leaves word for each. Restores and exports pass over a rehearsal's backup unless it is named, and say what it is.

**Cost.** If something with other keys now answers at a predecessor's addresses, the restore stops until it is given `--beside-old`.

**Test.** `TestTheBackupOfARehearsalDoesNotReplaceTheLiveCluster` in `test`.
