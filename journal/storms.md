# Retry storms, and overload that feeds itself

When a hot shard's owner dies, 5,000 clients are stranded at once. A node could refuse their requests, or hold them until there is an owner again (*parking*). We park: in a slow failover that takes 1.3 attempts a write, against 7.2.
The second part is about *crude* clients, which resend every 50 ms, under three times the load that the nodes can carry. Each wait made more work there, and so longer waits. Answering copies from a cache at the connection, and hanging up on
the worst senders, took the useful rate from about 32,000 writes a second to about 58,000 on three cores.

The gate that this page describes has since made way for [admission at the owner](admission.md).

## Storms after a failover

### The problem

The owner of a hot shard dies under 5,000 clients. If all are refused, all retry, and the new owner starts under
several copies of every write. If nodes pass a request to whoever they think the owner is, ex-owners can bounce it
between them. The targets: at most 2 attempts a write, and one forward a request.

### The design

- **One forward.** A forwarded call is served, parked or sent back with a hint. Only a hint of a later term replaces
  another. The simulator checks every packet for a second forward, and `TestForwardedCallIsNeverForwardedAgain` tries each way to one.
- **Parking.** While a shard has no owner, its calls wait, in order, for up to 4 s. One search runs for them all.
  A client sees a pause, and no reason to retry.
- **Merging.** Identical parked copies of a write go to the owner as one, and share its answer.

The client's half is in [client-retries.md](client-retries.md).

### The options

    go test ./internal/verify/sim -run Options/storms -v -timeout 0 -options     # at 48c95dc

For 2 s from the owner's death, a follower gets 1,000 new writes a second, five times over. A *polite* client resends
after 1.4 s of silence, and after a refusal backs off from 20 ms, doubling. A *crude* one resends every 50 ms. In the *slow*
failover the owner is killed and the other follower's disk stalls for 2 s.

Attempts a write, and the longest wait in simulated ms:

| Failover | Client | **Parking** | Refusing at once |
|---|---|--:|--:|
| Killed | polite | 1.00, 26 | 1.01, 58 |
| Silent | polite | 1.00, 948 | 1.94, 986 |
| Slow | polite | 1.31, 2,026 | 7.21, 3,415 |
| Killed | crude | 1.00, 26 | 1.01, 60 |
| Silent | crude | 5.09, 948 | 5.47, 958 |
| Slow | crude | 20.98, 2,026 | 21.80, 2,059 |

Parking wins by as much as the shard is known to have no owner. In a silent death that is a short time, because for
most of the second the calls are on their way to the dead node. In a slow failover, refused clients try seven times, and
their backoff keeps them away for up to 1.4 s after the shard is back.

Nothing stops a crude client from sending. Merging decides what that costs the new owner, as each copy that
reaches it is a search of the store for the completion record:

| Searches a write | **With merging** | Without |
|---|--:|--:|
| Silent, crude | 0.08 | 4.09 |
| Slow, polite | 0.00 | 0.31 |
| Slow, crude | 0.18 | 15.11 |

The waits are the same either way here, because simulated nodes never run short of CPU. `waybill drill --scenario storm`
is the test on real processes. Copies are merged only while parked: those for an owner that still seems live are all forwarded.

### Crude clients and overload together

Under overload every client has all the writes open that it may: 250,000 in the standard load. Each is
resent every 50 ms, so the clients owe 5 million copies a second, however fast the cluster is. The target is 80%
of the best rate, and we had 61,000 writes a second, with a generator that ran 13 s late.

    waybill bench --rate 372000 --crude 1 --server-cpus 10-21 --load-cpus 22-31

Single runs of 10 to 15 s, on a busy machine. Raft and the store got cheaper between the rows too, except from the second to the third.

| | Applied a second | Attempts a write | A node's µs a copy, besides the kernel |
|---|--:|--:|--:|
| Before | 52,600 | 9.6 | about 3.4 |
| The generator mended (6206399) | 113,900 | 8.3 | about 2.7 |
| Copies answered in bulk (9f7dd28) | 118,300 | 7.5 | about 1.6 |
| f92ba60, `--window 1m` | 140,400 | 7.3 | |

**The generator had a bug.** At 4,096 unanswered attempts a client forgot them all, the library's own among them.
It then missed the answers, and went on resending writes that had ended. It also spent a timer and a goroutine
on each copy. It still fills its ten cores at about a million copies a second and runs as late as before, so **on 12
cores the figure is the generator's, and the target is not shown**. The nodes had two cores to spare.

**The nodes encoded each copy's answer afresh**, took a lock and several shared counters for it, and sent a packet for
each 4 KiB read. Now an answer is kept encoded, a turn reads on through the copies, and their answers leave
together (`internal/transport/server/echoes.go`). An answer is kept for as long as its copies keep coming, as they lie in the socket
as long as it did. A saturated node, whose batches are larger, spends about 0.4 µs on a copy, and nearly as much in the kernel.

To find the nodes' own limit we gave them 6 cores and the generator 16, at f92ba60. There 85,000 a second passes and 100,000 does not.

| `--rate 270000 --crude 1 --window 1m` | Applied a second | In the last five seconds | Attempts a write | The generator's p99 lateness |
|---|--:|--:|--:|--:|
| The standard clients | 76,400 | 69,000 | 24 | 15 s |
| Half as many, as for half the cores | 85,600 | 77,500 | 22 | 0.3 s |

That is about at the target, and still falling at the end, so we do not call it met. The library's own clients got
173,000 through the same six cores. With only 200 hub servers and 1,100 scanners, 12 cores applied 379,000 of 600,000
offered, at 2.7 attempts: the cost follows the writes that are open, and not the rate.

The target was met later: see [below](#overload-that-feeds-itself).

**Why copies are merged in two places.** We meant to make them one, and found that neither can do the other's work.
The port knows a copy by its bytes, on one stream, before decoding, and keeps answers. The router knows it by its id, from any
connection, protocol or node, but only while the shard has no owner. In the router alone, each copy would
be decoded and pass the gate and a round, at ten times the cost. The port alone would miss HTTP clients, and those that
reconnect, as all do when their node dies. One table for the whole node would cost every calm write a hash and
a shared lock, and the simulator would not cover it. This was reasoned, not built.

### What went wrong

**A failover looked like a partial cut.** If others can reach the owner and we can't, waiting is useless, so after half
a second we send clients to another node. The router first counted that from the start of its search, which begins
when a forward is 200 ms overdue. In an ordinary silent failover the half second was long over when our lease lapsed,
so whenever the other follower's had not, all parked calls were refused with `NO_OWNER`. `TestZombieOwner` found it. The
wait now runs from when we found the owner down (`fa9f657`).

**Our first measurement flattered parking.** It gave refusing 2.46 attempts and 3 s in the silent case, with
refusals long after the new owner had started. Those were `OVERLOADED`: we had left the simulator's checkpoints at 4 KiB.

## Overload that feeds itself

### The problem

An independent audit gave three nodes three cores, and three times the load that they pass at, from 6,000 clients that resend every 50 ms.
The target is 80% of the best rate, or 44,000 writes a second. It got 31,400. [Earlier work](#crude-clients-and-overload-together) had made a copy
cheap, and we had put the rest down to the price of reading 3 million a second.

    waybill bench --rate 165000 --crude 1 --duration 30s --window 1m --check-time 1s --drain 1s --server-cpus 10-12 --load-cpus 13-31

**That was a wrong guess.** The clients *sent* 3 million. The counters showed that each node read only some 170,000, and the rest piled up.
They also showed that a third of the writes that reached an owner were duplicates, and that more than half cost a search of the store.

Under overload the clients keep 250,000 writes open, so each waits 5 s or more. Four costs grew with that wait, and each made it longer.

| The cost | Why | What we did |
|---|---|---|
| Copies got past the door | The port forgot an answer after 2 s by its own clock, while the copies still lay in the socket. | While a stream is behind, its own seqs tell how far it has been read. |
| First attempts searched the disk | An owner remembered 3 s of clients, and every write was older. | It remembers half as long again as first attempts are late, up to 20 s (`internal/engine/owner/reach.go`). |
| The library resent too | It gave a busy node 5 s. | It waits while the node is still answering what was sent earlier. |
| A hundred copies lay between two writes | That is 5 s of them. | See below. |

### The options for the copies

- **Answer the last only.** Of the copies of one write that a turn reads, only the last gets a response. They must still be read.
- **Hang up.** That discards a backlog unread, and the client sends each open write once more. It costs a handshake, and a hub server meanwhile sends through other nodes.

Both apply only once streams have waited for a second. These ran alternately, on a shared machine with light work on its other cores:

| Applied a second | | | |
|---|--:|--:|--:|
| Before (4893a6e) | 32,197 | 28,599 | 34,254 |
| The first three mended, with larger reads | 36,881 | 41,681 | 42,768 |
| And the last only (58c9a8b) | 56,372 | 41,626 | 47,219 |
| Or hanging up, after 300 copies too many | 52,173 | 47,811 | 62,857 |
| **Both** | 62,524 | 61,764 | 50,331 |

The noise is as large as the differences among the last three. We kept both: the first spares the node and the client the responses, and only
the second bounds what a write can cost. Without it, one run in three missed.

| Hanging up after | | | |
|---|--:|--:|--:|
| 300 too many, at once | 55,711 | 54,345 | 63,516 |
| 512, at the turn's end | 50,054 | 53,232 | 59,126 |
| 2,048, at the turn's end (941b6d4) | 49,840 | 53,692 | 67,158 |

These have no TLS. With it, a handshake probably costs as much as some thousands of copies, and [storms of handshakes](outages.md) have hurt us before. So we took the most patient, at first.

### The kernel's queue had no bound

The audit then passed goodput narrowly (81 and 85%), but some 85 s into one run all three nodes lost touch with each other for up to a second. One shard had changed its term before that.
The kernel's counters showed that TCP had run short of memory. Linux let each unread stream's buffer grow to 32 MiB, and it has one pool for all sockets, the nodes' own included.
That is the likely cause of the lapses. We never learnt what moved the one shard: it may have been the balancer, which now logs what it places.

A stream now gets 128 KiB. But then a turn empties the socket, and a stream with megabytes still to come looked as if it had caught up. Hang-ups became rare, and hub servers
got a few writes a turn. So a turn that reads much counts as behind, and the node is less patient.

| Receive buffer | Behind from | Hangs up after | Applied a second, on a slow host | On a fast one | TCP's MiB on the machine, the clients' included |
|---|--:|--:|--:|--:|--:|
| Linux's choice (f1c007b) | | 2,048 | 24,928 | 47,534 | 4,187; 4,826 |
| 128 KiB (bca234e) | 64 KiB | 2,048 | 23,767 | 58,732 | 3,634; 2,732 |
| 512 KiB | 64 KiB | 2,048 | 34,255 | 59,600 | 4,017; 3,505 |
| **128 KiB** | **32 KiB** | **512** | 37,941 | 65,191 | 2,125; 2,638 |

The host sped up during the first round, so that column flatters the lower rows. The price is that one stream carries at most about 128 KiB a round trip.

Rejected without being built: the library could keep fewer writes open when told to wait. But the load's crude clients are made of the library, so that would have weakened the test.
Serving a few hub servers at once and starving the rest would save no copies, as the starved go on sending.

### What failed

**Larger reads alone** (32 KiB for 4) gave 28,400 in one run, against 29,700.

**Holding a turn's replies for up to 100 ms,** to send them in one packet. With the library's own clients it seemed to lift 56,000 a second to 94,000, in single runs made minutes apart.
In alternating runs it gave 100,230, 112,191 and 89,745, against 105,688, 98,338 and 102,786 without. It is in 58c9a8b, and was removed in 4767524.

**Forgetting by seq alone** was a leak, which an independent review found within minutes. A client whose clock lags never seemed to be read past anything, so each of
its connections kept 2,048 answers. A node with a budget of 256 MiB reached 507. A stream that is read to its end now forgets by the clock, and all streams share one bound. The same run peaks at 175 MiB.

### Memory that would not level off

The same audit saw memory grow by 13 to 28% in the last quarter of a minute, at the best rate. We suspected the copies, or the early touching of pages. It was neither:
with the library's own clients, memory climbed for 150 s. The live heap grew by 0.9 MiB a second, as the places of the retained log filled, and `GOGC=400` made five of each.

| A node's resident MiB at 55,000 writes a second, after | 30 s | 60 s | 90 s | 120 s | Collections from 10 to 120 s |
|---|--:|--:|--:|--:|--:|
| Four times the live heap | 1,016 | 1,182 | 1,328 | 1,435 | 10 |
| At most a quarter of the budget, or 4 s of garbage (49f37ec) | 869 | 934 | 1,036 | 1,082 | 14 |

One run each, of the command above with `--rate 55000 --duration 120s` and no `--crude`. It was bounded before too, and we thought of calling the test wrong. But memory that levels off early
is easier to watch. Taking the whole budget at the start would have passed as well, and left a test that cannot fail.

The 4 s were meant to spare a busy node. **They made memory swing with the load:** the audit saw it grow by 15 and 13% under overload, and we saw 25% as a backlog drained.
And they bought nothing. With **a quarter of the budget and no more** (9e02f0e), in alternating runs of `bench/trial 180000 30s`:

| | p99 in ms | CPU, µs a write | The largest node's MiB |
|---|---|---|---|
| 4893a6e | 54.1, 31.6, 28.1 | 55.7, 53.3, 52.7 | 1,472, 1,431, 1,467 |
| 9e02f0e | 38.7, 29.7, 29.1 | 55.0, 52.7, 52.8 | 1,095, 1,138, 1,116 |

Memory still jumped by 11 to 13% in the next audit. We blamed the cache of heads, whose stripes all take a page at once, but that is only 32 MiB. Sampling every 3 s showed steps of 55 to 75 MiB
that Go did not count as its own. So the early touching of pages had its part after all. Just after a collection, Go's goal is the new live heap times the *old* percentage, and
while it sweeps, much of the heap counts as unused. We touched pages for both. Without that, three nodes stayed within 20 MiB of each other from the 18th second on, where they had been up to 70 apart.

A later audit saw 11 to 12% again, with the same peak as before. Three things stepped up at about the 50th second: the heap, with what was live in it; the cache of heads, by its 32 MiB; and some 60 MiB outside Go, probably Pebble's cache as the
first large merge read through it. So **a busy node's heap now keeps one size**, two fifths of the budget, and the cache's stripes take their pages in turn. In one run each, growth from the 45th to the 60th second went from 8.0 to 6.1%, and the peak from 1,027 to 1,118 MiB.
We left the third step, and the next audit failed on it, with 10.4%. Pebble's iterators cannot go past its cache, so we halved that. In three alternating pairs of
`bench/trial 140000 10s --memory 512MiB`, a write cost 67, 65 and 65 µs before, and 66, 63 and 62 after. p99 followed the host: 37, 87 and 40 ms, against 56, 147 and 27. We did not measure reads of a large store.

The drill had a bug of its own. It took a node's notice that requests wait their turn for the answer to its request for the map, and so could not count the leases.

### A packet for every answer

On a slower host, `overload` missed again: 64% with other work on the machine, and 76% alone (`be845d9`). The build before it got 84% straight afterwards, so we suspected
the library's new [turns to dial](outages.md#thousands-of-clients-in-one-process). **That was a wrong guess.** Alternately, the old build gave 52,233 and 44,814, and the new 55,020 and 44,630.
The host's speed moved by a fifth within minutes, and its three cores passed only about 44,000 at a p99 of 50 ms. It was tempting to lower the scenario's `--rate` to match. We looked for slack instead.

The profile had 28% in system calls, half of that in sending. A turn sent its answers to copies at once, and those to its new writes a few rounds later, in several packets. Two changes apply only to a swamped node:
a turn takes 64 requests, not 16, and a small reply waits up to 100 ms while its stream has other calls open. We had tried the second [before](#what-failed) and dropped it, but had judged it on the library's own clients, which send no copies.

Two clusters side by side on different cores gave gains from -15 to +38%, which was mostly the cores' luck. On the same cores at once, two like clusters agreed within 1%, though each then has other means than in the scenario:

| Applied a second, against the old code beside it | On six shared cores | On three, at half the load |
|---|--:|--:|
| Turns of 64 | +9% | -6% |
| Turns of 256 | | -6% |
| Replies wait | +6% | +11% |
| **Turns of 64, and replies wait** | +6%, -1% | +25% |
| Turns of 256, and replies wait | | +5% |

With the cores to itself, in alternating runs of the command at the top of this page, for 15 s:

| | Applied a second | CPU, µs a write |
|---|---|---|
| Before | 38,468, 41,721, 44,401 | 76, 70, 66 |
| **Both** (`7100049`) | 53,876, 67,899, 62,544 | 55, 44, 47 |

We do not know why the gain is so much larger there. A backlog after an outage also swamps a node, so we ran [that drill](outages.md#what-is-left) once with each.
The longest waits after its three outages were 2.5, 8.8 and 4.3 s before, and 2.4, 8.2 and 3.8 after. Latency was normal after 2.6, 9.6 and 8.6 s before, and 2.5, 9.8 and 9.7 after.
The price is up to 100 ms more for an answer, until about a second after the backlog has gone. [Later](outages.md#the-same-drill-on-a-slower-host) we kept that for the streams that send copies.

### What is left

At 488f306 the audit's four runs passed, with 100 to 102% of the best rate and at most 7% of growth. It then ran other scenarios at half the best rate, and [two missed](runs/audits.md#findings).

In `storm`, p99 rose from 13 ms to about 40 some three times a second, also before the kill, and one such spike passed the limit of 50. The period matched the time in which
all the stripes of the drill's trace fill together. **That was another wrong guess:** with the stripes out of step the spikes stayed, and we dropped the change.
