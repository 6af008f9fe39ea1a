# patch-of-a-long-history-passes-the-budget

**State.** Fixed.

**Found by** an independent test of the store.

**How it showed.** A history of 4 GB was copied to a node with `--memory 256MiB`. A client trimmed 12% of it, and the idle node grew to 592 MiB.

**Cause.** A patch holds its changed pages in memory, and was bounded only by an eighth of its file. No record is split between files, so a file has no bound.

**Fix.** All patches together, with those that wait to be written back, may take half of the memory for staging, which is a 32nd of the budget. A file that needs more is copied.
A patch that 1.4.0 has left behind may be larger, so its empty pages now share one page when it is loaded. In the same test the node took 148 MiB.

**Cost.** A large trim of a large file now copies that file, and needs room on the disk for that.

**Test.** `TestPatchesStayWithinTheirMemory` in `store`.
