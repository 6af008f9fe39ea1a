# old-disks-serve-after-recovery

**State.** Open: no fix is possible.

**Found by** an independent test of disasters, after 1.0.0.

**How it showed.** A shard is recovered from n1 after n2 and n3 lost their disks, and then acknowledges a write. While n1 is down, n2 and
n3 are started on their old disks. They serve the old generation: a strong read lacks the write, and its retry applies again.

**Cause.** The old disks were away when the recovery was decided, and they are a majority of their generation and of their catalog. These two histories are the same to n2 and n3, in every byte of their disks and every packet:

1. n2 and n3 stop. n1 then fails for good. n2 and n3 start again.
2. n2 and n3 stop. The shard is recovered from n1 onto new disks, and acknowledges a write. All those stop, and n2 and n3 start again.

In the first they must serve, as only a minority has failed. So they serve in the second.

**Fix.** None is possible from within the cluster. These were considered:

| Way | Why not |
|---|---|
| After a restart, serve only once every replica has been heard | One dead node would then stop a shard after each restart, against the first promise |
| The same, only after a long absence | A recovery takes a minute, and a loss of power lasts longer |
| The new disk leaves a mark on its machine, outside the data directory | The old disks may turn up in other machines, and a container has no such place |
| Clients carry the generation that they have seen | A new client, or plain HTTP, carries none |

The operator must wipe the lost disks, or keep them from starting.

**Cost.** None.

**Test.** `test/known/old-disks-serve-after-recovery`, which is expected to fail.
