# import-takes-a-failed-export

**State.** Fixed.

**Found by** an independent review of 1.4.0.

**How it showed.** `export | import -` succeeded after the export had failed, both with no output and with a quarter of the records. A queued follow-up that its record refused was only a remark, which a dry run and `--json` lacked.

**Cause.** An empty input was a good file, and a live export has no last line that would show it to be whole.

**Fix.** An empty input is an error. An export's output never stops at the end of a line until the export is complete, so every reader of JSON fails on a part of one. It is written in pieces that a pipe takes whole, so that holds for a kill too.
A last line that counts the others was rejected, because programs rely on one line for each record. Refused follow-ups are counted, also in a dry run.

**Cost.** An export makes a system call for each 4 KiB, where it made one for 64. The export of no record at all can no longer be imported.

**Test.** `TestAnExportThatStopsEarlyCannotBeImported` in `control/backup`, and `TestAnImportCountsTheFollowUpsThatAreRefused` in `test`.
