# The client protocol, and what a message costs

A node has about 8,000 client connections, most with one small request at a time, so the transport alone could cost more than the write. We measured gRPC (73 µs a request), HTTP with JSON (61), WebSocket, and
plain frames on TCP (32). The Go library uses plain frames, and a node serves them from a loop that polls all sockets once a millisecond, not from a goroutine each: 13.5 µs against 20.
Under overload a node stops reading and does not refuse, which served 29,000 requests a second against 19,500.

## The problem

A node has about 8,000 client connections, and most carry one small request at a time. The
budget for a write is 48 µs of CPU over all three replicas. The measurements made before the
design (an echo server, 5,000 connections, 20,000 requests a second) showed that the transport
alone could use it up:

| | µs a request | KiB a connection |
|---|--:|--:|
| gRPC, unary | 73 | 39 |
| HTTP/1.1 with JSON | 61 | 34 |
| gRPC stream, tuned | 46 | 46 |
| Protobuf frames on TCP, a reader and a writer goroutine | 32 | 14 |

So HTTP/JSON is there for everyone, and the library has a stream of its own: an HTTP upgrade on
the same port, then frames with a length and a checksum (`api/stream.go`). gRPC was not measured
again, and nodes do not serve it.

## How it was measured

`BenchmarkStream` runs the real server with a backend that does nothing but reply in a burst
every millisecond. Another process plays 900 hub servers and 5,100 scanners, with Poisson
arrivals of 170-byte scans. The figure is the whole server process's CPU time a request.

    go test -c ./internal/transport/server
    CLIENT_CPUS=2-5 taskset -c 0-1 ./server.test -test.run=NONE -test.bench=Stream -test.benchtime=1x

The machine was busy with other work throughout. The designs ran in turn, three times, at commit
abf136c; the table has medians and ranges. Tail latencies were mostly noise, and are left out.

| Design | Requests a second | µs a request | p50, ms | KiB an idle connection |
|---|--:|--:|--:|--:|
| Goroutines | 20,000 | 29.4 (27.9-30.9) | 1.5 | 7.4 |
| **Paced poller** | 20,000 | **18.6** (15.5-18.9) | 2.6 | 1.9 |
| WebSocket, on goroutines | 50,000 | 22.6 (20.1-22.7) | 1.8 | 12.2 |
| Goroutines | 50,000 | 20.0 (16.2-21.1) | 1.9 | 6.4 |
| **Paced poller** | 50,000 | **13.5** (12.7-13.6) | 3.0 | 1.8 |
| Goroutines, TLS | 50,000 | 20.8 (19.8-21.9) | 1.8 | 14.8 |
| **Paced poller, TLS** | 50,000 | **15.7** (13.9-15.8) | 3.0 | 8.2 |
| Goroutines | 100,000 | 14.5 (14.0-17.0) | 2.3 | 6.4 |
| **Paced poller** | 100,000 | **10.8** (9.2-11.1) | 7.8 | 1.8 |

Memory is Go's heap and stacks, without the kernel's buffers. At 100,000 a second the single
poller that two cores get is nearly saturated, which shows in its p50.

## The choice: a paced poller

With goroutines, a request wakes a reader, which then makes one more read only to learn that
there is nothing more, and the reply wakes a writer. A poller comes round once a millisecond,
asks epoll what has gathered, and makes one read and one write for each such connection. Nothing
wakes it while it is busy, so a reply costs the node's round no system call. That saves a quarter
to a third of the CPU and most of the memory, for about a millisecond of the 50 that we have.

The goroutines stay (`pump.go`) for systems other than Linux. Both move bytes for the same
protocol code, and the tests run over both, with and without TLS.

**Pacing pays, up to a point.** The same poller at other intervals, at 50,000 a
second, two runs each (change `pollInterval` to repeat this):

| Interval | µs a request | p50, ms |
|---|--:|--:|
| none: it spins while replies are owed | 21.9, 19.2 | 1.2, 1.9 |
| 1 ms | 14.0, 14.0 | 2.9, 8.9 |
| 2 ms | 13.1, 12.1 | 5.1, 5.4 |
| 5 ms | 14.8, 14.0 | 8.9, 10.1 |

Longer intervals gain little or nothing, because even a hub server sends a node only
one request in 10 to 20 ms, so its frames seldom share a system call. The event-loop libraries
for Go (gnet, netpoll) were not measured. They are built to react at once, and we wanted to wait.

**The rest is the kernel's.** In a profile of the poller, half of its time is the one `send`
a reply, which on loopback includes the receiver's side of TCP and waking it. The read, decoding
and `epoll_wait` are 10 to 15% each. What is left to gain is in fewer messages, not cheaper ones.

**TLS shares the poller.** `crypto/tls` can read on after a timeout error, but cannot resume a
write. So the socket under it reports "no input" as a timeout, and accepts every write whole,
keeping what the kernel did not take.

**An idle poller** first blocked in `epoll_wait`. That keeps a processor from other goroutines
until the runtime notices, which a node with one or two cores cannot afford. It now waits through
the runtime (`epoll_linux.go`). This was reasoned, not measured.

## Fewer packets: gathering

Once Raft and the store were cheap, clients' sockets were over a quarter of a node's CPU, and
three fifths of that was the kernel's: about 7 µs a `send` and 3 µs a `recv`. The figures from
here on are single runs of `waybill bench` for 7 or 8 s, on 12 cores of a busy
32-core Xeon, with `perf` over those cores. CPU varies by a tenth between runs. The counts do not.

At 200,000 writes a second, a hub server's connection carries a request every 14 ms. Waiting can
put two in a packet. With entries not lingering:

| Client waits, ms | Node waits, ms | Reads a second | Sends a second | Cores for the sockets | p50, ms |
|--:|--:|--:|--:|--:|--:|
| 0 | 0 | 208,000 | 198,000 | 2.77 | 16.6 |
| 0 | 12 | 211,000 | 131,000 | 2.43 | 14.7 |
| 6 | 6 | 168,000 | 151,000 | 2.29 | 17.4 |
| **9** | **3** | 148,000 | 148,000 | 2.37 | 20.8 |

At 250,000, reads and sends together were 445,000 with no wait, 341,000 with 9 and 0 ms, 327,000
with 9 and 3, and 295,000 with 12 and 3. Polling every 3 ms in place of holding replies gave 351,000.

So 12 ms buys 2 to 2.5 µs a write. We had hoped for 5. But the scanners, which never have company,
send a fifth of the remaining packets, and a send that carries two replies costs more than one.
`pace` allows the wait only as processors run short, and the node passes three quarters of it to
clients in each response.

Waiting at the node alone is nearly as good for the node, and needs no word in the protocol. We chose
the client because it also saves the client a third of its writes, and because only the client can
tell a **closed loop**, for which a wait is pure loss. The library remembers the most calls that it
lately had open. When that many are open again, no more are coming, and it sends all it has. A loop
of any width therefore does not wait in the library (`TestAClosedLoopIsNotHeldUp`). The node holds a reply only while
the same connection is owed another, so a loop of several callers can lose the node's quarter, and a lone one nothing.

With entries lingering for 22 ms, gathering did less (135,000 sends for 165,000 requests), as
requests that came together were no longer answered together.

## Less garbage, and a shorter round

The generated decoder made 17 allocations and 648 bytes for a scan. `api.Decoder` reads an
ordinary write into memory that is used again, with one allocation of 208 bytes for its strings, in
under a third of the time (`go test ./api -bench Decode`). Anything unusual goes to the generated code,
and a fuzz test holds the two equal. In a node the gain was only 0.3 µs at 150,000 a second, where writes
lingered and the memory was cold again before its next use, and 1.4 µs in the runs below.

It has since given way to [reading the bytes where they lie](port.md).

The price is a rule: nobody may touch a call after answering it. The router did, in one place, found
by reading. The simulator now wipes each answered call, so that a breach shows.

Replies were encoded in the node's round, on a core that had never seen the stream. Now the round only
hands the response to the poller. The total hardly moved (0.71 and 0.74 cores for decoding and replying
at 150,000 a second, then 0.67 and 0.76), but the round's part fell from 0.30 cores to 0.02, and every
write waits for rounds. What is left is cache misses, none over 0.3 µs.

**All together**, at 200,000 a second: 3b98837 against the same with the port and the load's pacers of 5e6aa12,
alternately, three times. The nodes were by then under 70% busy, so `pace` allowed little gathering.

| | Before | After |
|---|--:|--:|
| µs a write, for everything | 41.2, 40.5, 39.9 | 40.7, 39.2, 36.8 |
| Cores for the sockets | 2.79, 2.66, 2.72 | 2.68, 2.46, 2.31 |
| Cores for allocating, everywhere | 0.88, 0.85, 0.91 | 0.61, 0.61, 0.45 |
| p99, ms | 42, 36, 44 | 45, 44, 28 |
| The load's own cores | 6.5, 6.9, 6.7 | 7.0, 6.3, 6.5 |

The load gains only when it gathers: at 200,000 with the full wait it took 6.9 cores against 7.4, and 6.4 once its
pacers woke for several arrivals at once. At 250,000 it takes about 8. The rest of its profile is flat.

## What did not pay

Neither of these was committed.

**io_uring.** Entering and leaving the kernel is 2% of the time spent in it, so batching calls
has little to save. We checked with a model in C: 2,600 loopback connections, 50 requests a pass,
three runs each, in µs of the server's CPU a request.

| | In | Out |
|---|--:|--:|
| epoll, `recv` and `send` | 1.4 to 1.6 | 3.5 to 4.3 |
| epoll, and batches on a ring with registered files | 1.5 to 1.8 | 3.4 to 4.1 |
| A ring alone, with multishot receives | 1.4 to 1.5 | 3.8 to 4.2 |

**Fewer bare ACKs.** Linux acknowledges inside a read that empties the socket, unless it expects
a reply soon. Gathering halved that cost, to about 0.5 µs a write. For the rest we read with `MSG_PEEK`, so that the
socket was never empty, and discarded after a send. That saved 8,000 to 13,000 of about 195,000 packets
a second, took 20,000 more calls, and cost more than it saved in both of two runs. [A finer measurement](port.md#the-kernel) later showed a small gain, and it is in use.

## A bug found on the way

A poller kept a stream's large buffer until its next read. A client that sent a write of over 4 KiB and
then nothing for 10 s looked stuck in mid-frame, and lost its connection. The buffer now goes with its frame.

## Why not WebSocket

The plan was to use it if it came close to bare TCP, and it does: 13% more CPU than the same
goroutines without it, and twice the memory (gorilla/websocket, in commit 7be772c, since
removed). But that library reads by blocking, so it cannot sit on the poller, and against the
poller it costs two thirds more. It would buy passage through proxies that know no other
upgrade. Clients behind such a proxy have HTTP/JSON.

## Overload: hold back, or refuse

The first design said to refuse at the door. But a refusal needs the same read, decode and write as an
answer. `BenchmarkOverload` gives the server and a backend that takes 25 µs a call one core, on
which they serve 30,000 a second, and offers 90,000. Two runs each:

    CLIENT_CPUS=2-5 taskset -c 0 ./server.test -test.run=NONE -test.bench=Overload -test.benchtime=1x

| | Served a second | Of the scanners' 10,800 | p50 | Longest silence |
|---|--:|--:|--:|--:|
| Refuse | 19,200, 19,900 | 2,900 | 0.1 s | 0.3 s |
| **Stop reading** | **27,800, 29,800** | 10,200 | 3.1 s | 0.5 s |

On goroutines, in one run, refusing served only 9,600. These clients never resend, which flatters
refusing. The price of holding back is the wait: it is the hub servers' windows divided by the
rate. Streams take turns of 16 requests, so scanners lose almost nothing. HTTP has no way to be
held back, and is refused before it is decoded.

Not reading has three traps, and we fell into two.

1. It stops all shards for the sake of one. So work for a shard that has served nothing for
   200 ms, or beyond a hot shard's share, does not count towards it (`gate.go`).
2. Pings lie unread, so the node looks dead. It sends a notice instead, at first only on streams
   that were otherwise silent. On a real cluster of three cores that served 28,000 writes a
   second, an offer of 80,000 then got 18,700 through, with 1.74 attempts a write: hub servers
   timed out and sent copies into the same queue. Now a held stream is told every 300 ms whatever
   else it hears, and the library waits. The same run gave 38,800, with 1.00 attempts. These were
   single runs on a busy machine, and the load generator ran seconds late in both, so trust the
   attempts more than the rates. The library still resends after 5 s of being held.
3. Each poller had a fair queue, but nothing was fair between pollers: the first to come after a
   round could take all the room. The test of turns caught it, on a busy machine, when a scanner
   waited behind 81 requests of a hub server and not 16. Turns now go in laps (`turns_linux.go`).
