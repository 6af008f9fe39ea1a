# merge-waits-until-the-disk-is-full

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [move-waits-for-a-full-disk](move-waits-for-a-full-disk.md), which caused it.

**How it showed.** Three nodes held 40 MB of records whose states were set again and again, on disks with room for several times that. All disks filled, and every node failed.

**Cause.** A merge waited unless its inputs would fit, though most of them had been overwritten. Nothing else frees room.

**Fix.** That part of the fix is undone: merges and purges always begin.

**Cost.** A merge that really did not fit made its node fail, as in 1.0.0, until [it was broken off instead](merge-after-a-drain-fills-the-disk.md).

**Test.** `TestMergesGoOnOnADiskThatSeemsTooFull` in `internal/storage/store`. It replaces the test that merges wait.
