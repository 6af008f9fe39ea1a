# ownerless-shard-puts-off-deadlines

**State.** Fixed in part. The time for which all of a shard's replicas were down is still lost if their machines rebooted.

**Found by** [an independent test](../runs/time.md).

**How it showed.** A shard had no owner, and all its replicas restarted meanwhile. Its deadlines were put off by all that time, 52 s in that test, though half of the nodes had run throughout.

**Cause.** Only the replicas' processes knew how old the shard's last entry was.

**Fix.** With its note of the time, once a second, a node logs that age for each shard that has no owner and may have deadlines (`core/ages.go`).
Its next run adds the time for which it was stopped, in all shards. That is the least of its boot clock's word, the cluster time since the note, and how long half of the nodes have kept the time steadily, which rows now say (`clock/absence.go`).

| Seven real nodes, one run each | Put off before | Now |
|---|--:|--:|
| All three replicas are killed for 10 s | 11.8 s | 0 |
| Two are killed, and 10 s later the third for 3 s | 14.6 s | 0 |
| All seven are killed for 5 s, which must not count | 7.3 s | 7.1 s |

**Cost.** 1 to 4 bytes in a row, and about 10 bytes a second in the log for each such shard. Up to a second before the stop is still lost.

**What is left.** After a reboot no clock of the machine has measured the stop. The noted ages still count.

**Tried.** [Doing without the boot clock](../runs/absence-without-a-boot-clock.patch) would cover reboots. But replicas that stand still unawares, take a write and then stop leave the same disks as ones that took it earlier and were down for longer.
In `TestReplicasThatStoodStillBeforeTheirStopShortenNoLife`, the odometer then counted the 3 s before the write.

**Test.** `deadlines_ownerless_test.go` in `internal/verify/sim`. `test/known/ownerless-shard-puts-off-deadlines` shows what is left, and is expected to fail.
