# future-id-holds-up-its-shard

**State.** Fixed, for ids that carry a lineage.

**Found by** the fix of [a start on slow clocks](cold-start-on-slow-clocks.md), of which this is what is left.

**How it showed.** Cluster time steps back after a write has got its id. An outbox sends nothing more to that shard until the id's time has come. The Go library refuses its later writes to the shard with `ErrClockAhead`, and the other three those to the key. Other shards and other clients go on.

**Cause.** A copy of the write may still be on its way, or saved, and applies if it comes at its time. Only a cancel could shut it out, and an owner refuses that too.

**What was tried.** We let owners settle such a cancel, in a model that visits every state of one shard and three writes. We also gave the model a restore, which loses the log and sets a fence above every id that the shard's time allowed.

| | States | Result |
|---|--:|---|
| Future cancels | 4,046,910 | Every promise holds. |
| Restores | 5,741,552 | Every promise holds. |
| Both | | A future id is answered `NOT_APPLIED`. A restore loses that. The id is above the fence, and applies when its time comes. |

The model is only the shortest way to see it. A restore or a forced recovery can't know which refusals it has lost, so its fence must be above every id that *could* have had one, and nothing applies until the time has passed the fence.
So if owners settle ids that are up to a day ahead, every restore serves a day late, or else overturns a refusal. For an outbox, which would have sent the write again under a new id, that doubles it.
That holds wherever the refusal is kept: in a completion record, a bounded list or the record's head. It holds as well for applying such a write at once.

A completion record would also be a weapon. It supersedes all of its identity's ids until its time. It stays in the owner's memory for as long, and after a change of owner it sends every client's first attempt to the disk (`once.Recent`).

A client can't do it alone either, whatever it asks or keeps:

1. An owner judges a copy only by the shard's times and the records of the copy's own identity (`once.Judge`). So only a record of that identity, with the same or a higher `seq`, can shut it out before it expires.
2. No such record can be made until the id's time, as a write or a cancel with such a `seq` gets `CLOCK_AHEAD`. So whatever the client does meanwhile, a copy that arrives at that time applies.
3. The client can't know that no copy is left. A file shows only that the id was saved, an answer speaks of one copy, and a proxy or a backup of the file may hold another.

So a new id for the write may double it, a later write to its key may overtake it, and to report it as not applied may be false. Three libraries [did let a write go past](write-passes-a-future-id.md), and no longer do.
A direct write fails at once, and its program can choose to make a new client.

What could work is a new protocol, in which each attempt is good only for one history of its shard, so that a refusal needs no record.

**First fix.** Of how such ids came about. Cluster time never goes below what is logged, and nodes log it each second. So an id can be far in the future only if it was made from an old sample, or if the log is lost, as in a restore.
The outboxes and the three HTTP libraries use samples of about a second. The Go library used one for half an hour, so a device that slept through an outage woke with ids up to that far ahead. It now uses one for the grace and 5 s, so a write waits about 5 s at most.

**Its cost.** In Go, the first write after a sleep of over 65 s, by default, takes one more round trip.

**Fix.** That protocol is [the lineage in an id](../lineage.md#ids). A restored cluster answers such an id `NEVER_ARRIVED` at once, whatever its `seq`, and the client takes a new one.

**Test.** `TestRestoreFencesTheOldClustersIDsWhateverTheirClock` in `test`, and the outbox's transcript `restored-cluster`. `TestNoIDIsInTheFutureAfterTimeHasStoodStill` in `client`. The conformance cases `time-steps-back` and `outbox-time-steps-back` show that all four libraries keep the order, and that other shards go on.
