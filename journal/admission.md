# Admission

An overloaded node must go on at full speed, keep its heartbeats on time, and serve the oldest write first. Ours had a gate at each client port, which forwarded calls went round,
and a rule for each symptom: laps, `swamped`, strain, rests. We replaced them with one queue at the owner, as a pure state machine that the simulator runs.
It was built twice. The first version read everything and let it wait in the queue, and then refused as many calls as it served. The second keeps half a second's work there, and leaves the rest unread.
On three cores at up to twice what they can carry, it applies 87,000 to 99,000 writes a second, against 64,000 to 80,000 before.

## What was wrong

- **The gate stood at the wrong node.** It counted what a node read, and the work is done at the owner. A forwarded call met no limit there.
- **Its floor of 4,096 calls** was up to 2 s of work on a small machine, against a lease of 1 s. A round took 2,048 calls whatever they cost. So slow looked like dead.
- **A call that was refused went to the back.**
- **It counted requests' bytes**, and a [page of history](port-bugs.md#answers-larger-than-their-charge) is small when it is asked for.
- **Six things meant "overloaded"**, each with timers of its own. The simulator ran none of them.

## The design

A call goes from its shard's router to [`admission`](../internal/engine/admission/doc.go), and from there to the owner. Three limits decide how many go in a round.

| Limit | How it is set | What it guards |
|---|---|---|
| Work in this round | what took 10 ms in the last rounds | heartbeats, on a slow processor |
| Work in progress | what was finished in the last 2 s | deadlines, when a disk, a link or a follower is slow |
| Bytes in progress | a twentieth of the memory budget, each call at the most that it could log and return | memory |

The second is Little's law, and needs no threshold on delay. While calls take under 2 s, each that ends makes room for two, so it is never in the way.
We first thought of following the delay, as Breakwater and CoDel do. But a sync of half a second is a delay that no smaller limit cures, and such a rule would shrink to its floor.
We also thought of a rule for each shard alone, such as "no more while its oldest entry is late". With 667 shards on a node, each lets in a little before it is late, and together that is too much. Neither was built.

**Order.** The oldest `seq` goes first, so a write that is sent again has kept its place. A shard takes up to 16 calls at once, which then share a log entry. A read has no `seq`,
and would wait behind retries for ever, so it is never put more than 2 s behind the oldest call.

**No cost while there is room.** Lanes run side by side, and one queue would make them meet. So each lane gets an allowance for the round, and admits from it directly. Only what is left over is queued.

**One shard can't hold up the rest.** A hot one gets half the queue, and half of a round that others wait for. Shards that have finished nothing for 2 s share a small fixed amount, which counts against nobody else.
A write that waits for its predecessor does not count either, or such writes could keep their predecessors out.

**One meaning.** A node is *overloaded* when calls have been queueing for 100 ms, in admission or in its sockets. Then snapshots go one at a time, unless a majority waits for them,
background work gets a tenth of the processors in place of half, and copies from crude clients are read more sparingly.

## What went wrong

**Waiting is not free once a call has been read.** The first version (`a85419a`) read until memory was full. With 6,000 clients on three cores, that was 70,000 calls a node, or nearly 3 s of work.
A call is refused once it has waited 3 s. In one span of 3 s a node refused 45,000 calls and applied 42,000, where the old gate applied 78,000. In the simulator, reading ahead
also took half of the processors at the start of a surge, and goodput fell to 40%. Now the port stops at half a second's work, if at least four shards have a share in it.

**The queue can form before admission.** When reading is the bottleneck, admission sees no queue at all. The simulator showed a port that read for half a second without sending one reply,
and clients that took the silence for death. The real poller's pass had no bound either. It now reads for 5 ms at most, and tells the engine when it has left requests unread.

**A stalled shard got nothing at first.** With syncs of 3 s every shard looks stalled, and each sync then carried nothing new. The same script showed that a retry of a pending write
searched the disk for a record that had just been applied. It is now answered from that entry.

**A long queue looked like a lost owner.** A forwarded call that was 200 ms late started a search every 75 ms, and ended with `NO_OWNER`, which sends the client to another node.
While the owner is live there are a quarter as many searches, and the answer is `TIMED_OUT`.

**Copies filled the queue.** Fresh seeds with [shrunken limits](limits.md) found clusters that never mended, about one in a thousand. A node that could barely keep up had a queue of 3 s, and clients that resend on a timer kept it full.
There were four causes. Each copy took its own place, and now copies that wait go in as one. A look-up had no rank by its `seq`, so it went to the back each time. The owner still had a bound of its own, and refused calls that had just been admitted.
And one lost packet had all forwarded calls sent again, which overflowed the next packet, and so lost it too. 12,000 such seeds then passed.

**A hot shard lost a fifth of its rate.** It got half a round, so rounds settled at 5 ms, and their own costs and waits took much of that. With 200 hub servers on one shard, and four cores for three nodes,
the gate applied 158,000 to 189,000 writes a second in four runs, and admission 116,000 to 146,000. Rounds of 30 ms gave 129,000 to 195,000, but two of the simulator's overloads then just missed their limits.
So a hot shard now gets two more rounds' work when no other shard waits, which gave 173,000 and 194,000 in two runs.

    waybill bench --rate 10000 --hot-rate 220000 --hot-writers 200 --hot-direct --hot-counters 1000 --scanners 1000 --hubs 100 --server-cpus 0-3 --load-cpus 4-7 -- --huge-pages

## The numbers

Three nodes on three cores of an 8-core virtual machine, in turn, three times. The new build also has that hour's other changes, and the crude clients' generator could not keep up.

    waybill bench --rate 130000 --duration 10s --warmup 4s --window 1m --server-cpus 0-2 --load-cpus 3-7

| Applied a second | The gate (`06f6c93`) | Admission (`985d0c5`) |
|---|---|---|
| The library's clients | 80,444, 73,490, 63,973 | 95,437, 98,647, 87,130 |
| `--rate 100000 --crude 1 --hubs 200 --scanners 1200` | 77,710, 75,085, 63,864 | 73,355, 73,298, 74,479 |

The first version had lost to the gate, with 53,000 to 80,000 against 79,000 to 107,000 on another machine.

Six meanings of "overloaded" became one, but the port, the node and the pacer have about as many named constants as before: 102 then, and about 100 now. Most are bounds on strangers and on memory, which load does not touch.
Turns of 256 requests in place of 64 made no difference in the simulator's sweep.

## Turns starved a busy key

With tokens, each call that is admitted sends its name's line to the back. So once all names were busy, shards took turns of 16 calls, however many they had waiting. With 500 shards that is some 40 a second each.
On [the fleet](runs/target.md), a counter that needed 1,300 waited for minutes at an overloaded owner. Its writes filled the hub servers' places, and their refusals took the owner's time.
We first blamed the collector alone. But the longest wait grew by a second each second while the median stood still, and the audit's examples all named one key.

| Option | Verdict |
|---|---|
| A sender for each client of a shared token | Not built: a few busy hub servers would starve the key all the same. |
| Shards go by when their calls came | Not built: one name's long queues would hold every other shard's calls for as long. |
| That for half of a round, and the names' turns for the rest | Chosen. In a unit test, with a tenth of the calls on one shard, 16,092 had been refused as overdue in 10 s, and now none is. Without tokens nothing changes. |

## Not done

- **A round's time includes its waits for a processor.** On a host that takes 10 ms from most rounds, each admits little, and spread load probably does worse than it could. That proved true, and [is mended](round-overhead.md).
  Elections do not have that effect: through a kill at 80,000 writes a second the limit stayed above 1,200 calls a round, and no call waited.
- **Forwarded calls need no credit.** They wait at the owner like any other, and are refused if its memory is full. A node's own port always keeps some room, so they can't shut its clients out.
- **Replication is not cut short in a round.** The link's window bounds it at the sender.
- **In the sockets, order is by turns**, of 64 requests a stream, and not by `seq`. A stream that has waited for seconds [gets more](bugs/overload-leaves-requests-unanswered.md).
