# restore-keeps-outcomes-less-long

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** The old cluster kept outcomes for 720 hours, and the new one was founded with an `erase-within`. The restore opened it with 168 hours and exited 0, without `--forget-outcomes`.

**Cause.** The first check assumed that a default `keep-outcomes` could be raised. The catalog's later refusal was taken for a remark.

**Fix.** The check now asks whether the settings that would result are allowed. An `erase-within` also counts as chosen only if an operator set it. So one that had risen by itself no longer comes back as a fixed one, which a reading of the code had suspected.

**Test.** `settings_test.go` in `internal/control/backup`.
