# The rounds of a busy node

The aim was 400,000 writes a second on 12 cores at a p99 of 50 ms, and then 460,000. **We missed it.** Format 9 cost 27 to 29 µs a write in these runs, so 400,000 a second
keeps the cores over 90% busy. On a real disk and a quiet host, 699be145 had a p99 of 60 ms at 340,000 a second and 101 ms at 400,000, with 30.1 and 27.2 µs a write.
[The peak](the-peak.md) has the current figures. Those are single runs of `WAYBILL_DRAFT_FORMAT=9 bench/trial RATE 30s`, which is too short for most merges.

We had thought that the waits which a node chooses were the cause of the tail. They are most of the median, but all except one pay for themselves.
What helped was to take goroutines out of a write's way. While all of Go's processors have work, a goroutine that has just been made ready waits for milliseconds,
and the runtime looks at the network only every 10 ms. These changes were kept:

- A round writes its packets itself, and never waits for a socket (`peer/direct.go`).
- A busy node's round reads its peers' sockets as it begins. Only nodes of up to two cores did that before (`peer/lend.go`).
- A checkpoint yields its processor every 0.3 ms (`store/schedule.go`). It [now does so](direct-coding.md#what-each-change-gains) every millisecond.
- The pollers come round every millisecond, also at the full delay.

## How it was measured

The pacer spends each saving on shorter waits, so `serve --fixed-delay` holds the delay still. A build with [a patch](runs/settings-during-a-run.patch) changed its setting every 1.1 to 1.5 s,
in shuffled order and on all nodes at once, under one standard load in format 9. The first 0.4 s of each spell was dropped. Each setting came round about four times in a run.

    XP="base D C DC DCG,l=0" WAYBILL_DRAFT_FORMAT=9 WAYBILL_FIXED_DELAY=27ms bench/xp 400000 66s --window 15s --dir /dev/shm/x

The machines had AMD EPYC processors, and their hosts were often crowded. Of 17 runs at 260,000 a second or more, the host withheld over 20 s of processor time in nine,
and six of those had a p99 of over a second. A spell also inherits the queue of the one before it. **So trust the stages' times, and not small differences in p99.**
A p99 of a setting is that of its median spell, unless all spells are named. Only rows of one run can be compared. No run reported a wrong answer.

## What each change gains

These two runs were at 420,000 a second, with data in memory. The cores were 95% busy, and the host withheld 8 s in the first run and 23 s in the second. Times are in ms.

| | From the end of a round to the peer's next, mean | The wait for a sync to begin, mean | The clients' p50 | p99 |
|---|--:|--:|--:|--:|
| Before | 6.8, 10.2 | 2.0, 3.0 | 59, 83 | 113, 159 |
| The round writes | 4.8, 5.8 | 2.3, 3.0 | 50, 61 | 99, 113 |
| The round reads | 5.1, 7.0 | 1.7, 2.4 | 52, 70 | 120, 150 |
| **Both** | 3.3, 5.8 | 2.4, 4.7 | 47, 80 | 118, 172 |
| Both, and the round keeps its thread while it sleeps | 2.6, 3.5 | 2.4, 2.6 | 43, 50 | 91, 99 |
| Both, and the round syncs by itself | 4.5, 2.9 | 0.3, 0.2 | 64, 45 | 113, 93 |
| Both, and the round yields when it has no time to sleep | 3.4, 3.7 | 0.8, 0.8 | 50, 56 | 99, 127 |
| Both, and two spare processors | 4.0, 4.7 | 1.4, 1.6 | 56, 64 | 106, 146 |

With both changes the first column fell by a third to a half in every run that kept up, and a write passes through it twice. The CPU a write did not change. At 1,000 writes a second on a disk, the median was 1.14 ms with and without the changes.

A checkpoint that was behind its schedule never rested, so Go let it hold a processor for 10 ms, along with that processor's timers. With the yield, the p99 of the time between a poller's passes
went from 15 to 11, 19 to 15 and 12 to 10 ms in three runs. The clients' p99 went from 134 to 113 ms in the least disturbed of them, and the wrong way in the two others.
Those settings differed in one more way: the first two also had shorter stints for merges.

### Writing without a wait

TLS cannot resume half a record. So a link's socket accepts every write whole, and keeps what the kernel has no room for in an overflow. The link's goroutine drains the overflow,
and takes all later packets until it has caught up. No write waits under TLS's lock, so a round cannot be held up there either. Packets over 1 MiB, and braided links, stay with the goroutine.
A node with so many peers that the writes would take over half a millisecond shares them among its workers. That last part was not timed.

### What survives a real disk

An earlier prototype also synced in the round and slept in the kernel, with data in memory. We ran each part on a disk:

| p50 and p99, ms | 260,000 a second, quiet host | 380,000, 29 s withheld | 360,000, 54 s withheld |
|---|--:|--:|--:|
| Before | 34, 45 | 87, 154 | 40, 70 |
| **The round writes and reads** | 34, 70 | 61, 123 | 37, 71 |
| That, and it keeps its thread | 31, 40 | 61, 126 | 43, 83 |
| That, and it syncs by itself | 34, 47 | 61, 104 | 38, 67 |

The last two columns have the checkpoint's yield too. In the first run the disk stalled now and then, and the p99 of all spells was 56 to 695 ms in five settings with the sync on its goroutine, and 1,119 ms with it in the round.
So a sync in the round gains about 20 ms at best, and makes each stall of the disk stop the node. **A kept thread gained in memory, and not on a disk.** Near the limit a round seldom has time to sleep,
so that gain may have been chance. Neither was kept.

## Where the milliseconds go

This is one setting of a run at 360,000 a second, in memory, at the full delay and on a quiet host. The clients' p50 was 29 ms, and the p99 of all spells 52.
That build also called for help sooner, which was not kept.

| A hub server's write waits | Mean, ms | At most, or p99 | Chosen? | What the wait buys |
|---|--:|--:|---|---|
| In the client, for others to share its packet | 10, computed | 15 | yes | Reads of sockets are 0.46 a write. They were 0.56 at two thirds of the wait, and 0.71 at a third. |
| For a poller | 0.8 | 5 | 1 ms was, and is gone | Nothing: 27.5 against 27.6 µs, and 27.1 against 27.1 |
| For a round | 1.1 | 7 | up to 1.5 ms | Little at this rate, as a round takes 1.9 ms |
| For its shard's turn | 4.5, computed | 9 | yes | 1 to 6% of the CPU, and rounds that are up to a third shorter |
| The owner's round | 1.9 | 6 | no | |
| For the follower's round | 1.4 | 6 | no | |
| The follower's round | 1.9 | 6 | no | |
| The sync, and the round that acknowledges it | 2.2 | 7 | no | |
| For the owner's round, and half of it | 2.4 | 9 | no | |
| For a poller | 0.8 | 5 | 1 ms was, and is gone | Nothing |
| For the replies to the rest of its packet | the remaining 2 | 3, or 12 with turns | yes | One packet out for each one in: 0.45 a write |

The node's own figure, from reading a request to having its reply, was a mean of 14.8 ms and a p99 of 32, reads included. [The floor](roofline.md) is 0.6 ms.
A write waits for about six rounds, and a round's length depends on the processors that are left for it. It was 1.6 ms at 70% busy, about 2 ms at 87 to 92%, and 4 to 7 ms at 95%.

### The turns: a wrong guess

In one quiet run at 400,000, the p99 of all spells was 54 ms without turns and 67 with them. So we let turns begin only at 92% busy (87ba57c5). The next quiet run said the opposite:

| 360,000 a second, in memory | µs a write | A round, ms | p50 | p99 of all spells |
|---|--:|--:|--:|--:|
| **Turns, and 18 ms for packets** | 29.0 | 1.9 | 29 | 52 |
| No turns | 31.0 | 2.7 | 29 | 76 |
| No turns, and 24 ms for packets | 30.2 | 2.3 | 31 | 73 |
| No turns, and 12 ms | 31.3 | 3.9 | 42 | 95 |
| No turns, and 6 ms | 31.1 | 3.6 | 32 | 87 |
| No turns, and rounds 1 ms apart | 30.7 | 2.1 | 26 | 87 |
| No turns, and rounds 2.5 ms apart | 30.2 | 3.7 | 38 | 95 |

Rounds were shorter with turns in all five runs that compared them, so we took the change back. Near the limit, a wait that is removed comes back as longer rounds.

For the same reason **the pacer does not steer by the p99**. A rule that cut the delay when the p99 passed its aim would cut it just when the delay is worth most.
The use of the processors already says which side of the best delay a node is on. We did not build that rule, and have no sweep of the delay below 85% busy.

## Where the microseconds go

This is a profile at 400,000 a second, in memory, on a quiet host. The compact encoder has since become about 1 µs cheaper.

| µs a write | Is | [The floor](roofline.md), at 450,000 |
|---|--:|--:|
| The kernel, for clients' sockets | 5.9 | 5.6 |
| The port's own code | 2.4 | |
| The rounds: deciding, coding, logging and applying on three replicas | 10.1 | |
| Checkpoints and the long log | 4.6 | |
| Merges | 3.6 | |
| Those four together | 20.7 | 2.4 |
| Peers' sockets, syncs and scheduling | 1.0 | 0.65 |
| The rest | 0.3 | |
| **All** | **27.9** | **8.6** |

The kernel and the rounds' overhead are near their floors, so no change of threads can give much more. We estimate that a p99 of 50 ms needs the cores to be at most 85% busy.
That is 25.5 µs at 400,000 a second, and 22 at 460,000. The place to find them is the store's 8.2 µs, and package `compact`, which took 4.6 µs across the rows.

## What else lost

All of these are in the patch. None showed a gain that was larger than the runs' noise.

- **Starting the sync first**, by a yield or by handing the processor to the sync's goroutine. The wait for a sync to begin fell from 2.6 ms to 1.0 and 0.5. Each of a write's six rounds then began 0.2 to 0.5 ms later.
- **Calling for help sooner**, at half a round's interval. Rounds were shorter in three comparisons and longer in two.
- **Pollers that take a lane between two sockets**, and **a round that yields to its helper.** The second had the shortest rounds of one run, 3.8 ms against 4.7, and deserves a quiet machine.
- **A checkpoint that rests while rounds are late.** It had the longest rounds of its run. A full node has no later time in which to catch up.
- **A sync through io_uring** was not built. At best it saves the 0.8 ms for which a sync waits to begin, and the log would have two ways to the disk.

## A kill under load

    waybill drill --rate 200000 --shards 2000 --clients 6000 --duration 25s --faults kill --node-cpus 0-3/4-7/8-11 --load-cpus 12-31

In one run, of a build whose turns began at 92%, every promise that the drill exercised was kept. The longest waits of three kills were 0.32, 0.33 and **5.9 s**, and 0.51, 0.47 and **7.7 s** once the node was back.
The host withheld 244 s of processor time during that run and the short one before it, and we do not know when. The third kill is not explained.

A second run, of 699be145 with 15 s withheld, kept those promises too. Its kills cost 0.24, 0.50 and 0.52 s, and a node's return up to 0.75 s. **So the limit of 0.5 s is missed at this rate.**
The longest wait came from a return, which is where to look next.

The same drill at 40,000 a second from 1,200 clients, with the nodes and the load on six cores of a shared machine, shows no harm from these changes. In one run each, the longest wait was 0.38 s with them and 0.59 s without.
