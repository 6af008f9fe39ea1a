# many-dead-shards-stop-sqlite-outbox

**State.** Fixed, but for writes whose claims are on a dead shard.

**Found by** an independent test of the clients.

**How it showed.** Two nodes of five were down. A Java, Python or TypeScript outbox had one write for each of 12 dead shards, and then one for a live shard, which took 57 s.

**Cause.** One sender learnt of each dead shard in turn, by a look-up that a node holds for 4 s. 1.1.0 asked each twice, as it [could not otherwise tell them from an outage of all](outage-shuffles-sqlite-outbox.md).

**Tried.** Twelve scouts looked up the shards of the writes behind a dead one, all at once. That took the 57 s to 12.5, but [shuffled the queue after an outage](scouts-shuffle-queue-after-outage.md).

**Fix.** A node says at once that a shard has long had no owner, and [the outbox](../outbox-claims.md) sends each shard's writes apart from those in trouble. It no longer keeps an order between shards.
With 101 of 256 shards dead, and a write for each of 60 of them, one for a live shard went on within 14 s in 8 of 9 runs.

**What is left.** A write that was saved without an id needs a claim, and so waits for the shard of its stream's record. A second record would let two copies of a file both win, and [nothing else tells a restored file from its original](../outbox-gaps.md#what-stays).

Two histories force that wait. In one, the device was offline for longer than outcomes are kept, and the write must be sent. In the other, the file is a backup of that age,
whose original claimed and sent the write, and it must not be. The file is the same in both, and so is all that the live shards hold, once their logs are trimmed. Only the dead shard has the claim.

**Tried for younger writes.** While the claims were dead, Go's machine searched the write's own shard. It gave the write an id without a claim if there was no sign of it, and no outcome of its age could be forgotten.
The random test then found a write that applied twice in 4 of its 11 mixes, as at seed 119 of `copy`. A search shows only the past: it does not stop a copy of the file from giving the write another id. That was not kept.

**Tried: a record in each write's own shard.** [This patch](../runs/claims-in-each-shard.patch) builds it in Go's machine, for streams whose names have a mark. In the model, such a backlog needs only its own shard.
The random test played 300 seeds in each of its 11 mixes:

| Who opens the file and its copies | Flags | Result |
|---|---|---|
| Only the new library | | Passes. |
| Today's at first, and then only the new one | `-older first` | Passes. Older streams wait as before. |
| The same, with older streams split too | `-older first -split-all` | Writes apply twice. |
| The two by turns, as when a device goes back a release | `-older odd` | Writes apply twice in 8 mixes. |

So it mends no older file, and is sound only with a new format of the file that older libraries refuse. Nodes must know the mark too, to say whether a recovery may have lost a stream's claims.
A backlog of 2,000 writes to 1,024 shards, from 150 ms away, then takes 881 claims for 15, nearly each a record that is kept for ever. It takes 18 s for 3.7, and `TestABacklogTakesFewRoundTrips` fails. Claims in batches could mend the time, and not the room.
It was not kept: each backlog would pay that, to spare a wait after a shard has lost its majority. It has not run on real nodes, or in the other libraries.

One design is not built: such a record only while the first is dead. Each ordinary claim must then be followed by a read of it, in each of its shards, before a copy leaves. It needs a new format too.

**Test.** `outbox-dead-shard` and `outbox-full-queues` in `clients/conformance`. `test/known/many-dead-shards-stop-sqlite-outbox` shows what is left, and is expected to fail.
