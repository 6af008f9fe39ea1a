# Logging effects, or logging commands

A log entry can hold a write's result, which followers store blindly, or the request, which each replica works out again. We built both, and kept results ("effects").
Requests make the log 15% smaller, but cause three times the reads of the store, and cost 110 µs of CPU a write against 100, or up to 60% more when records are not cached.
For a large record, the effect has since become [a patch](patches.md).

## The problem

An entry can say what a write did, or what it asked for.

- **Effects.** The owner evaluates. The entry has the new head, the events and the answer, and followers store them blindly.
- **Commands.** The entry has the id and the operations, and every replica evaluates them when it applies.

Commands make smaller entries, and the owner needs no picture of what its pending entries will do. Effects do
the work once and not three times. Both could plausibly be cheaper, so we built both.

## The trial

Commit `5568e73` logs commands, and `8572d60` takes that out again. We gave it what advantages we could:

- The owner evaluates nothing ahead and pins no heads. It only judges the id, and followers don't repeat that.
- A command is the very encoding that a fingerprint is a hash of, so the entry needs no fingerprint. It is decoded without allocating.
- A replica gathers all of an entry's heads at once. A miss holds up that shard's applying and no other's.

Two things could still be trimmed: followers allocate results only to encode them, and the effects reach the store in their old encoding.

    git checkout 5568e73
    bench/effects-or-commands 3 --server-cpus 20-27 --load-cpus 28-31
    bench/effects-or-commands 2 --server-cpus 20-27 --load-cpus 28-31 \
        --mix 0,100,0 --skew 0 --counters 2000000 --memory 256MiB     # cold heads

Runs alternate, at 40,000 writes a second on 2,000 shards and 3 nodes, for 20 s. None gave a wrong answer.
The machine was busy with other work, so **latency was not judged**, and CPU is noisy. Pairs marked * ran on a
first draft and its parent. The draft differed in one line, which let applied entries go too early.

| Standard load | Effects | Commands |
|---|--:|--:|
| CPU a write, µs, run by run | 98, 91, 114, 104\*, 99\*, 101\* | 100, 112, 114, 110\*, 111\*, 105\* |
| its median | **100** | 110 |
| Log bytes a write, on each replica | 225 | **191** |
| Heads read from the stores, a write | **0.093** | 0.278 |
| The largest node's peak memory, MiB | **677 to 716** | 747 to 787 |

| Cold heads | Effects | Commands |
|---|--:|--:|
| CPU a write, µs, run by run | **95, 120, 110\*** | 152, 144, 134\* |
| Log bytes a write, on each replica | 110 | **92** |
| Heads read from the stores, a write | **0.82** | 2.39 |
| The largest node's peak memory, MiB | **223** | 243 |

## The choice: effects

Commands save 15% of the log, and no more, because the event's 100 bytes are in the entry either way. They cost
exactly three times the reads. On the standard load the CPU's ranges overlap: commands were dearer in all six
pairs, but in two of them by 2% or less. With cold heads they were dearer by 20% to 60%. These stores were small. In
one that is far larger than memory, each extra read would wait for the disk too.

Three reasons have no figure:

- With commands, two versions of the program that evaluate differently make replicas differ, silently. That is
  chiefly why CockroachDB changed to effects.
- Applying can no longer be done at once. Committed entries wait for reads, and all that assumed otherwise must
  be looked at again. That one wrong line made Raft panic, and the simulator's seventh seed found it.
- The simulator proves an entry synced by finding the applied bytes on the disks. With commands those are not the
  logged bytes, so it stops at the first answer. The trial was therefore never tested under faults.

What we give up: a new owner starts with cold heads, where a follower that evaluates has them warm. We did not measure that.
