# root-takes-the-ballast

**State.** Open.

**Found by** an independent test of [the ballast](../ballast.md).

**How it showed.** A node ran as an ordinary user, as the Debian package has it, on ext4 with the default options. A program of root's filled the disk.
The node's next write spent the whole ballast in vain, and the node was down until there was room. No data was lost.

**Cause.** Root had also taken the 5% that ext4 reserves for it. What the ballast frees goes to that reserve, which the node's user can't have.

**No fix was built.** To keep the ballast would not help, as the write would still fail. The node would have to overwrite blocks that it holds, in every file that it writes, and never free them.
`tune2fs -m 0` leaves no such reserve.

**Test.** `test/known/root-takes-the-ballast` is expected to fail.
