# ownerless-shard-puts-off-deadlines

**State.** Open. Records are only late, and reads show their later deadlines.

**Found by** [an independent test](../runs/time.md).

**How it shows.** A shard has no owner, and all its replicas restart meanwhile. Its deadlines are put off by all that time, 52 s in that test, though half of the nodes have run throughout.

**Cause.** Only the replicas' processes know how old the shard's last entry is.

**Tried, and undone** ([the patch](../runs/absence-ages-entries.patch), on top of `carry-the-time-on.patch` and `dated-appends.patch`). With its note of the time, a node logged that age for each shard without an owner. Its next run added the time for which it was stopped.
That was the least of its boot clock's word, the cluster time since the note, and how long half of the nodes had kept the time steadily.
On seven real nodes, a kill of all three replicas for 10 s then put nothing off, where it had cost 11.8 s. But with one wrong boot clock, [records went early by a whole pause](absence-counts-a-pause.md), which is worse.

[Doing without the boot clock](../runs/absence-without-a-boot-clock.patch), on top of that patch, needs no wrong one to fail. Replicas that stand still unawares, take a write and then stop leave the same disks as ones that took it earlier and were down for longer.
The noted ages were not tried alone.

**Test.** `test/known/ownerless-shard-puts-off-deadlines` is expected to fail.
