# scrub-passes-a-patched-file

**State.** Fixed. Only the draft of format 9 had it.

**Found by** reading the search for damage, while making it faster.

**How it showed.** A search lists the store's segments when it begins, and may reach one an hour later. If an erasure had patched that event file meanwhile, the search left the file out.
The node could then say that it was ready with a bad block in that file.

**Cause.** The search passed over each segment that had been replaced, because a merge reads all that it keeps and writes it to a new file. A patch replaces the segment too, but keeps its file, and may have read the kernel's copy of it.

**Fix.** The search follows a replaced segment to its successor, if it has one.

**Cost.** None.

**Test.** `TestScrubChecksAFileThatWasPatchedWhileItWaited` in `internal/storage/store`.
