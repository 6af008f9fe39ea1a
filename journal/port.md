# What a request costs the port

The clients' side of a node took 14 of a write's 40 µs: 8 in the kernel and 6 in our own code. We could make packets cheaper, make them fewer, or stop waiting for memory.
**Our own code went from 6.4 µs to 2.6**, by fetching a pass's memory ahead and by taking a write from its bytes to its brief in one pass. It now allocates nothing for an ordinary request.
The kernel's part was at its floor. Of the ways that we tried only one won, by up to a tenth, and the rest is bought with [waiting](fuller-packets.md).

All figures are from a 32-core virtual machine, with the nodes on 12 cores, unless they say otherwise.

## The floor

[`bench/roofline`](roofline.md) has a server that only echoes. Among 2,600 connections, a packet in and a packet out cost it 10.6, 12.7 and 13.7 µs in three runs.
Timed inside a real node, they cost 11.6: 9.3 for `sendto`, 1.7 for `recvfrom` and 0.6 for epoll. So no overhead of ours is left there. On loopback a sender also
does its receiver's TCP, which is 3.5 of the 9.3. The profile is flat, at about one cache miss a function, and a program cannot prefetch the kernel's memory.

For our own code the floor is about 0.5 µs. With everything in the cache and no system call, a scan and its answer take 0.8, and took 1.5 before the single pass (one run each, on busy cores):

    go test ./internal/transport/server -run '^$' -bench WarmWrite

## Our own code

µs a write outside the kernel, in `perf` profiles of the standard load. Each row is one run, at 250,000 to 330,000 a second. The last two include the brief, which the lanes used to make.

| | µs | What it was waiting for |
|---|--:|---|
| Before (c9479b7) | 6.4 | the first touch of a stream, its two buffers, its list of calls, a pooled call, the response, and the call again |
| Fetching ahead (b295559, cd63a40) | 4.1 | decoding and checking 0.9, remembering copies 0.45 |
| One pass to the brief (3a8441d, ca3e974) | 2.6 | nothing over 0.4 |

**Fetching ahead.** A pass knows its streams before it reads any. So a stream became one piece of memory, with room inside for its usual replies and open calls, and is found by its
descriptor in an array. Reads go into the poller's own buffer, and only half a frame is ever copied to the stream's. A reply is encoded by the lane that has just made it. Calls go to the node 32 at a time.

One trap: in Go, `&p.field` loads from `p` to check it for nil, so the first version waited for the very lines that it was prefetching.

**One pass.** A write was decoded into a dozen objects, checked, sized, and packed again for its owner, who never looked at the objects. Now `api.Plain` reads and checks the bytes where they lie,
and the call keeps them. Whoever still wants the message decodes it then, and a forward sends the same bytes. The price is a second statement of the limits. A fuzz test holds it to the generated
code and to `Check`, and every other attempt in the simulator takes this way, so a fingerprint that differed would show as a reused id.

**Copies.** One repeated write made the port remember all of a stream's writes for 5 s. That is meant for clients that send ten copies of each, but it caught every bad link, at 4.5 µs a write. It now takes repeats in over a fifth of the writes.

**TLS** was mostly misses too: the connection, two wrappers and the keys. They are private to `crypto/tls`, so we find their addresses once, by reflection, and fetch them one stream ahead.
With TLS and tokens, at 180,000 a second, the port's own code went from 9.9 µs to 5.5, although the second run had more packets. The cryptography itself is 0.25.

What is left is 2 µs above the floor: 0.4 for the pass over the bytes, 0.6 to finish a call, 0.2 to hand it back, and the loops around the system calls. It is instructions and uncontended locks, and no piece is over 2% of a write.

## The kernel

Whole runs differ by a tenth, which hides all of these. So a build with switches gave each connection a class by its port number, and timed every system call by class within one run. That build is not kept.

| | A hub server's packet, in and out | Kept |
|---|--:|---|
| Reno in place of BBR, at the node or at the client | −1% each | no: it is the operator's choice |
| **Peeking, while the last read has had no reply** | 11.3 to 10.4 µs without a wait, 11.3 to 11.0 with one | **yes** |
| The same, dropping the bytes only at the next read | 10.6 and 11.0 | no: an idle socket would hold them |
| Always peeking, with `SO_PEEK_OFF` | 10.5 and 11.3 | no |
| A scanner that delays its ACK | 3.3 µs less for its packet, on an 8-core machine | no: timers then sent about half of them, and a real network gains nothing |
| io_uring | not built again | entering the kernel and finding the file are 0.5 µs, and the file must be read anyway |

Linux sends a bare ACK when a read empties a socket that has two small packets unacknowledged. A read with `MSG_PEEK` does not empty it. We had [tried that before](client-protocol.md#what-did-not-pay),
judged it by whole runs, and called it a loss. Tail loss probes rose from under 0.1 to 0.2 or 0.4 in a thousand writes.

**It had a bug, which was on the main branch for a minute.** A peek at a full buffer kept the window shut, so the rest of a large frame never came. The test of a 1 MiB flood caught it. Nothing over 2 KiB stays in the kernel now.

The first send of a pass costs 5 to 14 µs more than the others, which all cost the same. So longer passes gain little.

**Datagrams** would cost 7.5 µs where TCP costs 12.7, before any cryptography or control of congestion. That is about 2 µs of a write at the limit, and 5 at a low rate. It is the only large gain left here, and it is another protocol.

## Who should wait

A reply costs the node four times what a request does. And a wait in the client adds to every write, while a node could hold each reply until its request is 14 ms old, which adds nothing to the slow ones.
So we expected that to buy more for the same p99. Twelve classes of 75 hub servers tried it side by side, in one run at each rate. Costs are packets counted, at the prices above.

| The client waits, ms | The node holds a reply | 200,000 a second: µs a request, p50, p99 | 300,000 |
|--:|---|--:|--:|
| 0 | not at all | 10.7, 6.8, 11.1 | 10.3, 6.9, 14.7 |
| 4 | 1 ms, while it owes another | 10.0, 7.7, 14.4 | 8.3, 10.3, 18.2 |
| 8 | not at all | 8.1, 14.0, 18.8 | 7.0, 13.7, 21.1 |
| **8** | **1.5 ms, while it owes another** | **7.4, 14.0, 19.3** | **6.4, 13.8, 21.6** |
| 0 | until it is 10 ms old | 8.6, 11.8, 14.3 | 7.6, 11.8, 18.1 |
| 0 | until it is 14 ms old | 7.6, 15.5, 18.1 | 6.5, 15.4, 21.4 |
| 3 | until it is 12 ms old | 8.0, 13.7, 16.7 | 6.9, 14.1, 21.3 |
| 15 | not at all | 6.5, 19.8, 25.6 | 5.4, 18.7, 27.2 |
| **15** | **3 ms, while it owes another** | **5.6, 20.0, 25.9** | **4.5, 18.9, 27.5** |
| 15 | the same, but only for those of its own packet | 5.7, 19.9, 25.6 | 4.5, 18.9, 27.4 |
| 10 | until it is 25 ms old | 4.8, 32.1, 38.9 | 3.8, 29.8, 40.7 |
| 22 | 3 ms, for those of its own packet | 4.6, 24.1, 32.5 | 3.5, 22.1, 33.7 |

For the same p99, a deadline is 0.7 to 1.4 µs cheaper at 10 ms, ties at 14, and loses beyond, always with a worse median. It would also hold up closed loops, which only a client can tell. So the bold rows, which were the design already, stay.
They hold 1 + λT requests a packet within 3%, so there is nothing to gain from aligning sends with answers or with passes.

Only the Go library gathers. A hub server in another language pays nearly the first row at any load.
