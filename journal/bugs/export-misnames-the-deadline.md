# export-misnames-the-deadline

**State.** Open.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** `export` is said to print each record "as /v1/record has it". But it names the deadline expires_at, where /v1/record has expiresAt,
so a program that reads both with one type finds no time to live in an export.

**Cause**, by the lines of 1.0.0. internal/node/export.go:23, the JSON tag.

**Fix.** None has been tried yet.

**Test.** `test/known/export-misnames-the-deadline`, which is expected to fail.
