# dead-photos-keep-their-room

**State.** Open. It needs format 9, so no release has it.

**Found by** [an independent test of the new storage](../runs/new-storage.md), before 1.4.0.

**How it showed.** A record kept its latest 200 photos of 64 kB, and got 14 small events with each photo. After 2,400 photos and a pause of 30 s, the store took 148 MB. In format 8 it took 13 MB.
No answer was wrong.

**Cause.** A marking counts an event file's dead events, and does not weigh them. Here they are 6% of the events and over 90% of the bytes, and a sweep for room waits for an eighth.
Merges of runs copy dead events too. The fix of [long-history-keeps-its-room](long-history-keeps-its-room.md) asks only the tree's tables, which now have just pointers.

So by the code, those bytes wait for the purge. That is 68 minutes for each GiB of the store, up to nine tenths of `erase-within`, or about two minutes for each GiB once the disk is 90% full.
The same should hold for large events that expire sooner than the small ones beside them. Neither the wait nor that case was run.
On a disk of 450 MB, 9,600 photos did not stop the node, as the faster purge began in time. But the long log gave way first, and at one point had 1 MB left.

**A possible fix.** Each table has 64 samples at even distances. A marking could note which of them a live pointer covers, and the larger of the two dead shares could count.

**Tests.** `test/known/dead-photos-keep-their-room` is expected to fail.
