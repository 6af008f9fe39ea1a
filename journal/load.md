# One design for load and failure

Short of room, Waybill could collapse: slow was taken for dead, and dead made more work. Each symptom had got a rule of its own, and each was judged by real drills, whose verdicts followed
how busy the machine was. We could have gone on adding rules and rerunning drills. Instead we made the simulator charge for work, so that waits are judged with no machine to blame, and replaced the rules with one design.
On the same 306 scenarios the old design missed a limit in 137, with waits of up to 32 s where 4 were allowed, and the new one in 57. **It does not pass the whole sweep**: see [what is still missed](#what-is-still-missed).

## The design

Work waits before admission, where waiting is free. Admitted work finishes. Lateness never makes work.

| A loop that kept an overload going | What broke it |
|---|---|
| A long round delayed heartbeats, a lease lapsed, and the next owner began with nothing cached | [Admission](admission.md) keeps rounds short. A lapse [only suspends](slow-is-not-dead.md) an owner. |
| A late client went through another node, and forwarded calls met no limit | One queue at the owner, and [clients that resend only on evidence](resending-on-evidence.md) |
| A late follower made its leader fall back to the Raft library | It is fed from the log, and its link always has a window |
| Each answer earned a whole retry, and a late scanner paid for a handshake | One budget, and no leaving a node that talks |

[The operators' page](../docs/guarantees.md#how-long-a-request-can-wait) says what is promised when. [The simulator's](../internal/verify/sim/sweep.md) has the scenarios, the limits and the commands.

## Making work take time

A round still runs in an instant. Its bill is then worked out from the core's own counters, and nothing that it sent leaves until the processors have paid. So the engine has no hook for this.
What had to change was the code that decides: admission and the client's session became state machines with no clock, and the real ones run.

**What we got wrong first.**

- **We took a fleet machine for a slow benchmark machine**, with every cost multiplied. Replaying a log then took a round of 1.2 s, which no real node did. Their time goes to packets, so now only those are dear.
- **We took half the processors for half the capacity.** It is less, as a round costs the same however little is in it. Capacity is now measured for each fault, in a run of its own.
- **A starting node refused connections.** A real one shakes hands and then refuses each request. The simulator missed a real regression for that, in which clients sent it their whole backlogs.
- **The ideal queue was better than ideal**, in four ways, each found by a run that nothing could have passed. It got a write out in no time just before an outage. It answered at once when all disks turned slow, and again
  when they recovered. And it served a backlog that lay behind a client's own bad link. No limit was changed.
- **Checking each answer against the disks searched the whole log**, and took three quarters of a run. An index of aligned blocks does it without knowing the log's format.

A write costs the simulator about 100 µs and 6 KB. So most seeds run on *thin* machines, with a quarter of the writes at four times the cost. Even so, 2,000 seeds take seven core-hours, where we had hoped for minutes on a few cores.

## Does it predict?

`bench/costs` divides a real node's profile by its counters. These are for three nodes on three cores of an 8-core virtual machine, with 2,000 shards and 6,000 clients.

| | Simulated | Real |
|---|--:|--:|
| Writes a second when saturated | 66,000 | 66,400 (one run) |
| The best rate with p99 at 50 ms | 38,100 | 29,300, 31,900 and 32,000 |
| The longest wait beyond an outage of 15 s, at 14,000 a second with TLS | 7.8 s | 7.7, 10.6 and 12.4 s, on three such machines |

    waybill bench --search --rate 32000 --duration 10s --server-cpus 0-2 --load-cpus 3-7
    waybill drill --secure --faults blackout --duration 36s --shards 2000 --rate 14000 --clients 6000 --window 1m --node-cpus 0-2 --load-cpus 3-7

The medians are within a third, and the slowest outage is not. Two of those three drills broke the 10 s. On the quickest machine, an earlier commit gave 8.2, 8.3 and 8.4 s.
The model was not that close at the first try, and we changed the model after looking. It began 50% too high for the best rate, and then too low for saturation, until requests on one connection shared a system call.
The simulator has no garbage collector and no compactions, which make the real p99. The costs of a fall-back and of a start are guesses. The fleet's cost of a packet and the cost of a crude client's copy are set to match real runs, so they predict nothing.

**Before 1.0 a write had come to cost half as much.** We halved the simulator's costs of a write for the predictions, and fitted nothing else. We left the sweep's alone, as cheaper costs would have made its limits easier.

| `-run TestPredictions -predict` | Simulated | Real |
|---|--:|--:|
| The best rate on 12 cores | 384,000 | 282,000 on a crowded host, 387,000 and 387,000 |
| Writes a second on three cores, saturated | 98,000 | 89,700 under crude clients; [123,000 to 135,000](less-in-flight.md#the-numbers) on another machine |
| The longest wait beyond an outage of 15 s, on nine nodes with TLS | 2.2 s | 7.7 s |

The rates are within a third, apart from the crowded host's. **The outage is not.** In that drill 4,500 clients share two cores for their handshakes and their backlog, and simulated clients pay for nothing.
That is the likely cause, since [those cores were full](dials-after-an-outage.md) in earlier runs, but we did not repeat the drill with more.

## What it found

- Notices from a busy node counted as life, so clients kept adding pings behind unread pings. One node had 3,500 unread, and served nothing.
- With slow syncs or a full link, pre-votes crossed, and both rivals withdrew for 4 s.
- A node that was too slow even to forward kept its scanners.

## What is still missed

Of 2,025 seeds at c312e23, none broke a promise of safety or failed to recover. 50 of the 775 with room missed a limit, and 435 of the 1,250 without.
[The simulator's page](../internal/verify/sim/sweep.md#what-is-missed) says by how much. Load alone missed once in 119 runs. Two thirds of the misses have two faults at once, or a fault at 300%.

At fc3b26f the counts were 36 of 751 and 438 of 1,274. Since then, waits beyond the ideal fell from 381 to 304, requests kept for over 10 s from 10 to 5, and dips in goodput rose from 168 to 270.
The two are not quite the same test. Its loads are shares of capacity, and the same machines now carry [a fifth more](less-in-flight.md). Two scenarios with crude clients also got worse, with dips to 60 and 52% where 75% had been the worst. We have not found out why.

The old design is 06f6c93 with [a patch](runs/sweep-before.patch), which has the same costs, and models of its gate and its client, which read the clock. Both ran `-sweep 357 -only thin`.
The old run had it a little easier: its starting nodes shook no hands, and double faults with room had no time promised.

Most of the misses without room have one cause. Where reading a request is what costs, the queue forms in the sockets and not in admission, and a socket knows nothing of `seq`. A write that a fault sends to another node goes to the back there.
We tried three other designs in the simulator, on the scenarios that miss most:

| Tried | Scenarios that miss | Before |
|---|--:|--:|
| Rounds rest twice as long as they ran while requests lie unread, so that the queue moves into admission | 28 of 35, and owners change from load | 26 |
| The port reads the connection whose request came first, and not each in turn | 23 of 35 | 26 |
| A client does not count a ping's time in the queue when it judges a silence | 34 of 78 | 34 |

None was worth its code. We then had clients keep [less in flight](less-in-flight.md) when a node says that it is behind, which cured one cause of five. That page has more designs that did not help enough.

## Is it smaller?

No. There is one meaning of "overloaded" where there were six, and the time-outs between nodes are in one file with their reasons. The gate, the rules for strain and slow disks, and the old client's retries are gone: seven files of 679 lines.
But we aimed at a third of the constants and modes, and have as many constants as before.

| The packages on a write's way | Lines | Constants | Times among them | Flags |
|---|--:|--:|--:|--:|
| At 15bf6d6 | 16,900 | 293 | 112 | 110 |
| At c312e23 | 25,062 | 297 | 102 | 165 |

    go run ./bench/size client client/session internal/engine/{core,shard,consensus,liveness,admission,route,owner} \
        internal/model/call internal/node internal/transport/{server,peer,pace,handshake} internal/base/{timeout,limit}

At 15bf6d6 those were `client` and `internal/{core,shard,lease,route,owner,call,node,server,peer,pace,lobby}`. The table of limits has 28 more numbers, which this does not count.
Much of the growth is other work, such as follow-ups, feeds, backups and the new fast path. We did not separate the two.

## The seeds before 1.0

| Commit | Fresh seeds | Failed | Planted bugs caught |
|---|--:|--:|--:|
| 56d8b23 | 100,000 | 3, from [two causes](bugs.md#a-call-took-on-its-copys-later-deadline). No answer was wrong. | 199 of 199 |
| f3518ab | 109,000 | 0 | 203 of 203 |

Each 100,000 had 28,000 plain seeds, 18,000 with tight limits, 12,000 each with expiry and slow links, 10,000 each with feeds and disasters, 6,000 on the real store and 4,000 with upgrades.
The other 9,000 had follow-ups, restores and forced recoveries.
