# Keeping or freeing completion records

A completion record is the stored answer to a write, which a retry gets in place of a second effect. We could free each one when its client confirms the answer,
as RIFL does, or keep all of them for the 15 minutes that are promised. We keep them all, on disk, and drop them in bulk. Freeing would save a half to nine tenths of
225 million records, but a copy that the network delivers late would no longer get its answer, and every write would cost a deletion on three replicas.

## The problem

RIFL frees a completion record when the client acknowledges its answer, and a Raft session
keeps only the answers that its client has not confirmed. Waybill promises that *every*
retry within 15 minutes returns the original result, including a copy that the network
delivers late, after the client has moved on. How much does that promise cost?

## The counts

By arithmetic, at 250,000 writes a second for 900 seconds on 2,000 shards and 120 machines
with 3 replicas:

| Scheme | Live items in the cluster | On each machine | A late copy gets |
|---|--:|--:|---|
| Keep every record for the window | 225 million | 5.6 million | the original result |
| RIFL: free on acknowledgement | about 103 million | 2.6 million | "stale" |
| Raft sessions, one for each client and shard | about 103 million | 2.6 million | nothing, or an error |

The 103 million is the number of pairs of client and shard, with 3,700 writes a client
spread evenly. It is the floor for both: an acknowledgement reaches a shard only with the
client's next write there, and the last one always stays. With Parcelwise's real split, a
scanner makes 450 writes a window and a hub server 220,000. There are then 26 million
pairs, and the 198 million records of hub servers could nearly all be freed.

So freeing would save between a half and nine tenths of the records. It would also make
every write delete an earlier one, on three replicas.

## The choice

Keep every record, and make keeping cheap instead.

- Records live on disk. The owner's memory holds only the last few seconds' clients, so it
  does not depend on the window.
- Nothing deletes a single record. They go in bulk, when the replicated `KeptFrom` passes them.
- Since keeping is cheap, they are kept beyond the window (`--keep-outcomes`), and a scanner
  that was out of reach for hours can ask what became of its write. A retry is still rejected.
- An idle shard logs an entry with only the time, a few times for each keeping period, so
  that its last records leave too. Then it stops.

Expiry by each replica's own clock was never an option: NATS shipped that and reverted it,
because replicas came to differ. The layout on disk, with its figures, is in [store.md](store.md).
