# unusable-node-breaks-the-form

**State.** Open. No release has it.

**Found by** an independent test of the fix of [unreadable-data-folder](unreadable-data-folder.md), which caused it, and by a recorded run with full disks.

**How it showed.** A node that can't use its directory gave requests a 503 with plain text. The contract has the outcome `UNKNOWN`, and `Retry-After`.

**Cause.** `refuseAll` in `node/unusable.go` gives one text to all.

**Fix.** None has been tried yet. Clients should take any such 503 for `UNKNOWN`.

**Test.** `test/known/unusable-node-breaks-the-form`, which is expected to fail.
