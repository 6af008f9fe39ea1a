# Follow-ups

Collecting $40 must change a parcel and a driver, on different shards, exactly once. We could add transactions, let clients write twice, or have
the write carry the second change and the shards deliver it. We chose the last, and keep its queue in ordinary records that no client can name.
The store learnt one thing, that a write may lack a completion record. Snapshots, moves and backups learnt nothing.
Where every write has a follow-up, one adds 23 to 36 µs of CPU to a write of 43 to 65.

The rules are in [`followup/doc.go`](../internal/engine/followup/doc.go), and the promises in [the guide](../docs/clients/follow-ups.md).

## Where the queue lives

Only the last of these was built. The others lost on paper.

| | |
|---|---|
| New lists in the store | A new part in checkpoints, merges, snapshots, salvage and backups, and in the store's model. |
| In the shard's summary | It is in every replica's memory, and written whole at each checkpoint. A target may be away for hours. |
| A history for each pair of shards | 2,000 shards make four million pairs, so nearly every follow-up meets a cold record. To free the space takes an erasure, after which the store rewrites tables. |
| **One head for each follow-up, in slots that are used again** | A busy shard needs only as many slots as it has follow-ups on their way. A checkpoint keeps the last value of each, so most never reach a table. |

An acknowledged follow-up is not removed. The next one takes its slot, and that costs nothing. Every 5 s the owner blanks the slots that none has taken.

## Less protocol than planned

The first design numbered follow-ups for each pair of shards, named each one's predecessor, and added the shard's generation. Three things made that needless.

- **A delivery is always the start of the queue**, and a pair has one on its way at a time. Then even a past owner's delivery has no gap before it, and the
  target holds nothing back. The price is that a follow-up may wait for one more round trip, and that a pair carries 64 KiB in each.
- **A source has one series of numbers** for all targets, since nobody needs to see a gap. So it keeps nothing by pair.
- **A number is a shard time**, or one more than the last. A restored or recovered shard already waits until its time has passed a fence,
  so its numbers rise with no generation in them. The number also tells the target how far to advance its own time for a backup's sake, and the operator how late the queue is.

A delivery is a call like a client's. So it is forwarded, parked during a failover, kept within its link's room and admitted by code that was there.

What we gave up: after a forced recovery, nobody can list the follow-ups that went with the lost entries. That needs a count for each pair at both ends.

## How we know

**The model** has one source and one target, and visits every state: owners fail at any step, messages are lost and repeated, clocks leap, and once in a run
there is a restore or a recovery with loss. Three writes make 14.7 million states, and none breaks a promise. With any one of seven rules
taken out, it finds a broken one within nine steps. It does not cover a recovery that keeps entries which never committed.

    go test ./internal/engine/followup -v -writes 3

**The simulator** checks each entry of each shard, and passed 100,000 seeds. It catches [19 planted bugs](../internal/verify/sim/planted_followups_test.go), each within 100 seeds.
A twentieth, which took a follow-up for its write's completion record, needs a retry to wait for the very entry that holds it. A unit test has that.

It found one real fault, at seed 212 of the first 400. Admission serves the oldest first, and we had ranked a delivery by the age of its follow-ups. That seemed fair, and
a backlog then shut out all clients for 10 s. A delivery now takes its turn as a read does. The same run showed a new owner resending what was long done, a little at a time.
An acknowledgement now carries the target's mark, and so clears all that at once.

**Drills** of an hour in all, with 415 faults of 36 kinds, read back 541,000 follow-ups by their ids. None was lost, doubled or out of order.

    waybill drill --follow-ups --duration 15m --rate 1000 --seed 201    # and 202 to 204

## What it costs

Three nodes shared five cores of a virtual machine, with 2,000 shards. Their best rate was about 70,000 a second. These are alternating runs, and the machine was noisy.

    waybill bench --rate 35000 --duration 12s --scanners 1000 --hubs 200 --server-cpus 0-4 --load-cpus 5-7 --follow-ups

| Load | µs a write, without | With | Follow-ups landed, p99 in ms |
|---|--:|--:|--:|
| standard, 35,000 a second | 59, 66, 69 | 76, 74, 67 | 64, 71, 30 |
| standard, 50,000 | 55, 51, 44 | 62, 62, 53 | 50, 82, 33 |
| only cash (`--mix 0,0,100`), 40,000 | 43, 65, 65 | 79, 91, 88 | 46, 95, 97 |

"Landed" runs from when the write was due until a polling reader has its event. In the standard load 15% of writes have a follow-up, so one costs 54 µs on average, and a write 57.
The noise there is as large as the figure. It includes the polling, and the drivers' first reads from the store.

A load without follow-ups pays a few comparisons. At 50,000 a second it took 57, 57 and 56 µs a write before the change, and 50, 48 and 53 after. We take that for noise.

## Two seeds that fail

Of 9,600 fresh seeds with follow-ups, two did not mend in time. Neither gave a wrong answer, and we have not found their causes.

    go test ./internal/verify/sim -run 'TestSeeds$' -v -seed 5000000007800800142    # a backlog drains at one follow-up in 125 ms
    go test ./internal/verify/sim -run 'TestSeeds$' -v -seed 5000000007800800201    # a new client is refused as OVERLOADED
