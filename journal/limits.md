# Limits that were never hit

Bursts of small, legal writes to large records made nodes panic, and again at every restart. A bound on pending bytes existed, but it was checked before a write's size
was known, and for each shard alone. We could refuse such writes, raise the limit that broke, or make writes wait where their size is decided. They now wait, and the limit that
broke is gone. The engine's other limits moved into one table, which the simulator shrinks. That found a second bug in 6 of its first 2,000 seeds.

## The crash

Each write logged its record's whole head, so `add 1` to a record of 25 KB took 25 KB. A checkpoint logs again all entries that are not applied, as one record.
The shared log panicked at a record of 256 MiB. After a restart the entries were still not applied, and the first checkpoint panicked again.

An owner refused calls once it had 32 MiB pending. But calls that wait for their record to be read have passed that check, and 2,000 shards may each have 32 MiB.

## The fix

Such a write now also logs only [what it changes](patches.md), but large events reach the bound as easily.

A record's length now has 64 bits, so no size is an error, and a checkpoint writes one record for each lane. We did not split one replica's entries over several records:
a sync may fall between two, and recovery would take the first part for a log that was cut.

The bound is now checked where a write is evaluated. One that finds no room waits in its shard's queue, and shards take turns.

| How to share the bound | |
|---|---|
| For each shard | 2,000 times anything that one busy shard needs is too much. |
| For the node, first come first served | One shard that cannot commit takes it all. |
| **Each shard may hold as much as is still free** | The rule by which a switch shares its buffer among ports. One shard alone gets half, the next a quarter, and small writes go on. |

Each of a node's 16 lanes has 4 MiB, so lanes share no counter. A lone shard's 2 MiB is also what one packet carries for a lane, beyond which messages are dropped.

Followers have no bound of their own on entries that are not applied. One would deadlock, as only a further entry may be able to commit those before it. They hold what their
leaders had pending, until the next entry or heartbeat tells them of the commit.

## Shrinking the limits

`internal/base/limit` has the engine's limits on sizes and counts, and counts the hits of each. Seeds from 4·10¹⁸ on shrink a random part of them to a few bytes or
calls. The test fails unless every limit was hit.

**Writes that waited locked out what they waited for.** A write whose predecessor is missing is held for a second, and takes one of its owner's places meanwhile. With all places
held, the predecessors were refused, and the held writes came back. The shard did next to nothing for as long as clients retried. At the real limits that takes 32 hub servers
with 1,024 writes each after a lost packet. Held writes may now take half of the places.

    go test ./internal/verify/sim -run 'TestSeeds$' -first 4000000000000000000 -seeds 8000 -v
    go test ./internal/verify/sim -run 'PlantedBugs/(pending-bytes|room-kept|held-writes)' -planted -v

## Siblings

We read every `panic` outside the tests. No other depends on a size: they are for bytes that have passed their checksums and make no sense, and for wrong constants.
The other fixed widths are far above what can reach them: 32 bits for an entry, which is under 1 MiB, and a packet's 64 MiB, of which the lanes can fill about 40.

## Why the tests missed it

The simulator's records were tiny and its limits the real ones, so no seed came within a thousandth of any. The load generator's records are small too.
The code at a limit had run only in the few unit tests that took the trouble to reach it.
