# The first disks of format 2 don't open

**State.** Open. No fix has been tried.

**Found** while making samples of the old formats. A node's directory got the number 2 at `895f0e29`. Within the hour the log gained a checksum in each sector (`984f4fde`) and the store numbered its packs anew (`d735ac5f`), and the number stayed.
Neither 1.0.0 nor 1.1.0 reads the earlier layouts, and that commit has no backup. Such a disk is now refused untouched, so the program that wrote it still serves it.

**A fix** needs a reader of the log's version 1 and of the store's version 3. The store's is best written with the conversion to its next layout.

**Test.** `test/known/first-disks-of-format-2`, which is expected to fail.
