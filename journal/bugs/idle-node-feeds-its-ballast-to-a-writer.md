# idle-node-feeds-its-ballast-to-a-writer

**State.** Open.

**Found by** an independent test of [the ballast](../ballast.md).

**How it showed.** Another program tried to append to a file on the full disk, ten times a second. An idle node lost about 7 kB of ballast a second, and with one of 1.2 MB was down in 3 minutes. At that rate 16 MiB last 40 minutes.
A drain of 256 shards cost 3.3 MB. After a single fill, the node ran on. No data was lost.

**Cause**, from the code. Even an idle log grows, and draws on the ballast. What a renewal or a replaced manifest frees goes to the file system.
The ballast grows only every 100 ms, and only beyond 1 MiB of free room, which it leaves for the catalog. So the other program gets it all.

**No fix was built.** To take room back at once would race with the other program, and leave the catalog none. A full node would have to reuse its files, as for [root-takes-the-ballast](root-takes-the-ballast.md).

**Test.** `test/known/idle-node-feeds-its-ballast-to-a-writer` is expected to fail.
