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

## Not done

- A copy has one connection, and is not braided as links are. On a route that loses packets, cubic should hold it to a few MB/s, as it did them. That was not measured.
- If a shard changes owners while it is being copied, the new owner sends a copy of its own.
