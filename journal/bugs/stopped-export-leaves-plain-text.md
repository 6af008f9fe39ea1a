# stopped-export-leaves-plain-text

**State.** Fixed.

**Found by** an independent test of the fix of [piped-export-leaves-plain-text](piped-export-leaves-plain-text.md).

**How it showed.** `timeout … waybill export --from` left decrypted shards in 24 of 180 runs on busy cores, and in none of 120 on idle ones. With `2>&1` into a stalled pipe, SIGTERM also did not end the export.

**Cause.** `timeout` sends SIGTERM to the process and then to its group, and a second signal ended the program at once. Only writes to the standard output were given up.

**Fix.** `runTidily` overlooks further signals for 10 s after the first, and gives up blocked writes to the standard error too.
To overlook them for 250 ms in `main` had left none in 60 runs, but changed every verb.

**Cost.** Only SIGKILL ended such an export sooner. [Files without names](killed-export-leaves-plain-text.md) have since replaced all this.

**Test.** `TestAnExportThatIsCutShortLeavesNothingInTheClear` in `test`.
