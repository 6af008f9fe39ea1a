# idle-node-feeds-its-ballast-to-a-writer

**State.** Open.

**Found by** an independent test of [the ballast](../ballast.md).

**How it showed.** Another program tried to append to a file on the full disk, ten times a second. An idle node lost about 7 kB of ballast a second, and with one of 1.2 MB was down in 3 minutes. At that rate 16 MiB last 40 minutes.
A drain of 256 shards cost 3.3 MB. After a single fill, the node ran on. No data was lost.

**Cause**, from the code. Even an idle log grows, and draws on the ballast. What a renewal or a replaced manifest frees goes to the file system.
The ballast grows only every 100 ms, and only beyond 1 MiB of free room, which it leaves for the catalog. So the other program gets it all.

**What was tried.** With [this patch](../runs/ballast-takes-room-back.patch), a ballast that has given up room takes all that is free, right after that write and after each delete or rename. The script below then passes.
An idle node without a seat had a ballast of 2 MiB, in a cluster of 64 shards. Each figure is of one run:

| The other program | Without the patch | With it |
|---|---|---|
| Tries every 100 ms, on tmpfs | Down within 213 s | 1,796 kB left after 353 s, and a drain |
| Tries every 100 ms, on ext4 | Down within 242 s | 2,000 kB left after 259 s, and a drain |
| Tries every millisecond, on tmpfs | Not run | 1,412 kB left after 353 s, and a drain. The program still gained now and then. |
| Fills the disk once, before a drain | Every map was saved | One save of the map failed |
| The same with 256 shards, and 20 moves | Every map was saved | Two failed |

**Why it is not in.** It harms the commoner case, a disk that is filled once. The map, the note of a rival map and the revoked tokens don't draw on the ballast. They live on what a step leaves over, which the patch takes away.
A node that restarts has forgotten what it could not save, and that is worse than a full node that stops voting. Those files would first have to draw on the ballast too, which was not built.
That would not be enough either. The catalog's member is another process, which can't draw on the ballast, and it saves its mark after each edit. With the patch, a disk that was filled once would leave it nothing.

**The second attempt.** [This patch](../runs/contested-ballast-takes-room-back.patch) answers both points. The map and the revoked tokens draw on the ballast. And room is taken back only once the node's own files have shrunk on a full disk, which shows that another program takes it.
Each figure is of one run of 300 s on crowded cores, with a ballast of 2,048 kB, a seat in the catalog, and an order to move a shard every 30 s:

| The other program | Without the patch | With it |
|---|---|---|
| Tries every 100 ms | Down after 299 s, with 16 maps unsaved | Up, with 920 kB left. Every map was saved, and the catalog's member was down in both. |
| Fills the disk once | 1,984 kB left, and every map saved | 2,048 kB left, every map saved, and the member up |

So it spares the disk that is filled once, and the script passed its one run, narrowly. But the ballast still drained, at half the rate, so the node would only go down later. That rest was not traced.
The writer may win the race for the freed step, or get what the catalog's member frees. It is not in: twice the time is not worth a lock around every write to a full disk.

**Cost.** None, as nothing was changed.

**Test.** `test/known/idle-node-feeds-its-ballast-to-a-writer` is expected to fail.
