# upgrade-leaves-accented-table

**State.** Fixed.

**Found by** an independent test of the fixes of changes and backups.

**How it showed.** Where sessions default to LATIN1 and `?table=` is not ASCII, `changes --to` made a second table after the upgrade, and started afresh. With `--from now`, the changes between the two runs were in neither.

**Cause.** Earlier releases sent the name in the session's encoding, which garbled it. Once the verb set `client_encoding`, the same URL meant another table.

**Fix.** The verb garbles the name in the same way. If either table exists under that name and not under the right one, it refuses, and says how to rename them or to name them in the URL. It renames nothing itself, as queries may use the old name.

**Cost.** Such a consumer stops until its operator acts.

**Test.** `TestATableWhoseNameWasGarbledIsNotLeftBehind`.
