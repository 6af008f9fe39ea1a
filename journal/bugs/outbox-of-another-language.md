# outbox-of-another-language

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A program in Python was killed after a queued write had applied, and before its answer came. Its successor in Java opened the same file, and applied the write again.

**Cause.** The two libraries have the same tables, version and checksums, but other rows. Java found no id in the row, and made one.
TypeScript's checksums differ. But a file of 1.0.0 has no head to check, so any of the three would add its own to another's file.

**Fix.** Before its first commit, a library refuses a file that has rows and none of its own. The text tells them apart in every release: only Python puts a blank after a name, and TypeScript's rows of 1.0.0 begin with their number.
A mark in the file would not have covered those that are stored already. One row of its own is enough, so that a file which two libraries have shared still opens.

**Cost.** An opening reads one more row. Nothing that is stored changes.

**Test.** `TestOutboxesOfOtherLanguages` in `clients/conformance`.
