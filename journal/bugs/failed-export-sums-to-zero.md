# failed-export-sums-to-zero

**State.** Fixed, but for an export that is killed before its first 4 KiB, or whose command line can't be parsed.

**Found by** an independent test of the operator's tools.

**How it showed.** One file of a small backup was damaged. `waybill export --from` failed, said why, and printed nothing. The manual's check of the sums read that as an export without records, printed 0, and exited with 0.

**Cause.** [The output stops within a line](import-takes-a-failed-export.md) only once it has begun. So every failure before the first 4 KiB left a valid, empty export.

**Fix.** An export that fails with nothing printed prints `{`, unless its output is a terminal (`cmd/waybill/export.go`). The manual no longer promises more for a kill, and names `pipefail`.
To print that brace at the start would cover a kill too, but an export that has no records could then not end.

**Cost.** None.

**Test.** `TestAnExportThatFailsBeforeItsFirstRecordFailsItsReader` in `cmd/waybill`.
