# follow-says-saved-onto-nothing

**State.** Open.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** The volume under `backup --follow` is swapped for an empty one, as when a failed disk is replaced or a mount falls away.
The tool makes its folders again, and goes on adding cuts to images and manifests that are not there. It reports no trouble,
and waybill_backup_age_seconds stays fresh, but nothing can be restored until the next daily copy.

**Cause**, by the lines of 1.0.0. internal/control/backup/bucket/directory.go:24 (`makeFolder`) makes any missing parent on every Put, and take.go:211 (`cut`) never checks that its parent manifest or its images are still there.
`keepPruning` (follow.go:51) lists the cuts each turn and could notice, but does not look. Only `resume` checks, at a start.

**Fix.** None has been tried yet.

**Test.** `test/known/follow-says-saved-onto-nothing`, which is expected to fail.
