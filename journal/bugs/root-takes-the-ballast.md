# root-takes-the-ballast

**State.** Open.

**Found by** an independent test of [the ballast](../ballast.md).

**How it showed.** A node ran as an ordinary user, as the Debian package has it, on ext4 with the default options. A program of root's filled the disk.
The node's next write spent the whole ballast in vain, and the node was down until there was room. No data was lost.

**Cause.** Root had also taken the 5% that ext4 reserves for it. What the ballast frees goes to that reserve, which the node's user can't have.

**What was tried.** The node must write to blocks that it has never freed. With [this patch](../runs/ballast-as-blank-files.patch) it keeps 36 empty files that have blocks beyond their end, four of them for the log.
On a full disk it renames one, where it would make a file. Each new file of the log also gets its first MiB at once. The script below then passes, with the ballast untouched.

**Why it is not in.** It only puts the failure off, for another 6 MiB of every disk. Each start took one file of the log's and three or four small ones, and the fifth start failed as before. An idle node failed after 280 s.
What the node deletes or replaces still goes to root's reserve, and no file can outgrow its blocks. The log, the store and the long log would all have to reuse their files, while erasure counts on their deletion.
`tune2fs -m 0` leaves no such reserve.

**Not tried.** On ext4 a process with `CAP_SYS_RESOURCE` may use root's reserve, so the package's unit could grant that, and the ballast would work as it does for root. The machine that the tests ran on can't grant that capability, so this is unproven.
It would also let the node raise its own limits and pass its quotas, where the unit now gives it no capability at all.

**Cost.** None, as nothing was changed.

**Test.** `test/known/root-takes-the-ballast` is expected to fail.
