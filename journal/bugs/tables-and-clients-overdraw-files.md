# tables-and-clients-overdraw-files

**State.** Fixed.

**Found by** [an independent reading](../runs/fix-tests.md). It was not tried on real nodes.

**How it would show.** With a limit of 65,536 files, clients could have 63,488 and the store's tables 16,384. A node with over about 1,000 open tables would fail with `EMFILE` once clients had their share.

**Cause.** Each worked out its share of the limit without the other's.

**Fix.** One function shares out the limit, and leaves 1,024 for all else (`limit/files.go`).

**Cost.** With limits from 8,192 to about 115,000, clients get up to an eighth fewer connections. From 4,096 to about 135,000, the store keeps fewer tables open, down to half as many.

**Test.** `TestClientsAndTablesTogetherLeaveFilesForTheRest` in `base/limit`.
