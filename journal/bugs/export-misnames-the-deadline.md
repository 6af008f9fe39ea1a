# export-misnames-the-deadline

**State.** Fixed.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** `export` is said to print each record "as /v1/record has it". But it names the deadline expires_at, where /v1/record has expiresAt,
so a program that reads both with one type finds no time to live in an export.

**Cause.** The JSON name in `node/export.go` was the schema's, and not that of protobuf's mapping.

**Fix.** It is `expiresAt`.

**Cost.** A program that reads `expires_at` from an export must be changed.

**Test.** `TestAnExportedRecordIsAsItIsRead` in `test`.
