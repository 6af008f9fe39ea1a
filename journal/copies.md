# Copies that resume

## The problem

An independent test across regions found that refilling 8 MB in 2,000 shards took 43 s. Each snapshot dialled anew and waited for leave to send, while it held one of eight places.
A pause of 5 s threw away 402 MB, and a shard may have 24 GB. Nothing bounded the rate, or showed progress.

## The choices

| How to resume | |
|---|---|
| Export again, and skip what has arrived | Needs a second export to give the same bytes, which merges and the long log don't. |
| Resume by key, from staged files | Would outlive a restart, but ties the transport to the store's format. |
| **Keep both ends alive, and mend the connection** | Chosen ([`ferry`](../internal/transport/ferry/frame.go)). The sender keeps up to 8 MiB that the receiver has not yet read. The stream stays opaque. A restart costs the copies under way, which are at most 16 a sender. |

A copy that waits holds a place, a pinned snapshot and staged files. Giving up after 2 s was there to free those for copies to other nodes.
So the wait grows with the bytes at stake (`timeout.Absence`), and up to eight stalled copies give up their places meanwhile.

One connection for all copies, with streams inside it, would have had one TCP window, which Linux bounds at about 4 MB: 160 MB/s at 25 ms. So each copy under way has a connection, and leaves it to the next.

## Figures

`go test ./internal/transport/peer -run - -bench Copies -benchtime 1024x` is one sender, 25 ms away, under cubic. Both ends and the delay line shared three cores of a crowded machine, and the line pays for each packet.

| MB/s | Copies of 1 MiB | Of 64 MiB |
|---|--:|--:|
| Packets of 1,500 bytes | 167 | 186 |
| Of 9,000 | 244 | 400 |

A node is refilled by all the owners of its shards at once. These are single runs with three real nodes, on the same three cores. The time is from a start on an empty disk until the node was ready.

| Refill | Round trips | Packets | Time | Rate in `status`, after about a second |
|---|---|--:|--:|--:|
| 9 MB in 2,000 shards | 20, 40, 70 ms | 9,000 | 4 s | |
| 600 MB in 32, half of it long log | 25 ms | 9,000 | 5 s | 353 MB/s |
| The same | 25 ms | 1,500 | 6 s | 248 MB/s, and later 194 |

## Routes that lose packets

Cubic holds one connection to about 3 MB/s at 25 ms and a loss of 0.1%, so a shard of 24 GB would take over two hours. A copy's connection is now [braided](lossy-links.md) by the same code as a link, for which its bytes go in frames.

| MB/s, in single runs of `-bench Copies/mtu=1500 -benchtime 64x` | One connection | Braided |
|---|--:|--:|
| One copy of 64 MiB, at a loss of 0.1% | 3.0 | 37 |
| 64 of 1 MiB, eight at a time | 54 | 74 |
| The same two without loss | 63, 109 | 75, 112 |

Runs this short flatter both, as a new connection is quick until its first loss.
A node sends eight copies at once, and they must not crowd out its links. So each has at most 8 strands, against a link's 32, and adds none on a route that queues or loses over 1%. We did not measure them beside links on a thin route.

## A change of owners

A new owner sends a copy of its own, from the start. So an owner that has begun one no longer yields to a preferred node until it is done. A copy that only waits for its turn holds nothing up.
An owner that stops, is slow or is deposed still costs its copies, as writes must not wait for them. To let its copy go on instead, the new owner would have to trust a node that has just failed.
