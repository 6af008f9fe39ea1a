# The client protocol, and what a message costs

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

    go test -c ./internal/server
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

## Why not WebSocket

The plan was to use it if it came close to bare TCP, and it does: 13% more CPU than the same
goroutines without it, and twice the memory (gorilla/websocket, in commit 7be772c, since
removed). But that library reads by blocking, so it cannot sit on the poller, and against the
poller it costs two thirds more. It would buy passage through proxies that know no other
upgrade. Clients behind such a proxy have HTTP/JSON.

## Overload: hold back, or refuse

The design said to refuse at the door. But a refusal needs the same read, decode and write as an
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
