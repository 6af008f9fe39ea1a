# Batches

**The problem.** Only the Go library has the stream. From 30 ms away, the libraries for Java, Python and TypeScript sent 28 writes a second, one round trip each, where a hub server needs 250.
Sending them side by side is no cure: a lone request cost the nodes 150 to 240 µs, against about 30 on the stream, and a token has 16 connections.

**The choice.** A request may carry up to 1,000 writes, and the port makes each an ordinary call. So the engine knows nothing of batches, and ids, admission, tokens and forwarding hold for each write as they did.
To port the stream's session to three more languages was the other way. It is thousands of lines, and gateways that pass only plain HTTP would still shut it out.

**The number.** Batched, HTTP cost 0.8 to 1.3 times what the stream did in the same run, and gRPC 0.5 to 1.2 times.

## Order

The port adds one thing: it sorts a batch by `seq`, and raises each write's `after` to its client's previous one in the shard. To submit them in order is not enough, as one may be refused for load, or be lost on its way to the owner, and the next would then shut it out.

An invalid write is the awkward case. Its `after` may be the only mention of an earlier write that is still open. So the port salvages `client`, `key` and `after` even from a write that can't be decoded, and treats that `after` as a write of the batch. One that is not below its own `seq` is dropped, as it would hold the rest for nothing.

A forwarded call is sent as the bytes that it came in, so a raised `after` must be put into those, and the call is made again from them. We nearly patched only the bytes. Nine more of them can take a write past the size up to which it is read in place, and its follow-ups would then have been dropped in silence. A test now walks across that edge.

## Cost

A write in JSON is turned into protobuf in one pass, by a table made from the schema, on `jsontext`'s tokenizer. It then goes the stream's way: no objects, a pooled call, and one hand-over to the engine for the whole batch. Whatever is unusual in a write (a `null`, `1e3`, an unknown field) sends only that write to `protojson`, which also words the error. A fuzz test holds the two together. We did not measure a batch on `protojson` alone.

`bench/http` has the method, and [the manual](details/requests.md#what-a-write-costs) the command. The machine's other cores were overloaded, so compare only within a row. In µs of the nodes' CPU a write, 3 clients of 256:

| Run | Stream | HTTP | gRPC |
|--:|--:|--:|--:|
| 1 | 30.5 | 32.4 | 21.1 |
| 2 | 41.5 | 34.4 | 18.9 |
| 3 | 18.4 | 15.3 | 15.6 |
| 4 | 17.2 | 22.5 | 21.4 |

**A lone request was to cost half of what it did, and does not.** With 256 clients, in three alternating runs, each on a new cluster:

| | 1.1.0 | Now |
|---|--:|--:|
| HTTP | 121, 122, 163 | 98, 105, 148 |
| gRPC | 241, 242, 329 | 219, 224, 235 |
| gRPC, without Connect's flush after the message | | 235, 258, 261 |

We had guessed that JSON was much of it. In a profile our whole handler was a fifth of a node's time for HTTP, and a tenth for gRPC. Most of the rest is `net/http`, the scheduler and the kernel, and over HTTP/2 a quarter is flushing frames.
The same load costs 44 to 64 µs on the stream. So a half is within reach only by serving HTTP/1.1 from the stream's pollers, and gRPC on another HTTP/2 server. Neither was built.

**Measured again for 1.4.0**, with 64 shards, the nodes on three cores of a crowded machine, and runs of 4 s. In µs of the nodes' CPU a write:

| | Stream | HTTP |
|---|--:|--:|
| 256 clients, one write at a time | 43, 41, 45 | 132, 124, 131 |
| 3 clients of 256, one run | 22 | 28 |

A lone write over HTTP thus costs three times what one on the stream does. A profile of 15 s on one node found nothing that was both cheap to remove and large enough to measure, so nothing was changed.

| Part | Share of the node's CPU |
|---|--:|
| `net/http` outside our handler: reading the request, writing the answer and their system calls | 24% |
| Turning JSON into protobuf | 3% |
| Screening and decoding that protobuf, which a batch skips | 3% |
| Submitting the call and waiting for it | 6% |
| Making the answer and its headers | 4% |
| The rest of our handler: reading the body, routing and guards | 12% |
| Outside the connections' goroutines: the engine, peers, the scheduler and the collector | 48% |

Passing a lone write on in its encoded form would save 3 to 5%, and headers that are made once under 2%. Serving HTTP/1.1 from the stream's pollers could save perhaps a third to a half, but needs a second HTTP parser that faces clients.

## Stuck shards

A request for a shard without an owner waits 4 s for one. That is right for a failover, and wrong for a shard that is dead: each batch would wait its whole second, and each lone request would hold a connection.

The router could refuse at once. But only a call that is parked hears of a new owner at once, and the Go library paces itself by that. It also takes a quick `NO_OWNER` for a node that is cut off. So the router only marks its usual answer as `stuck`, and it is the door for HTTP and gRPC that then refuses at once. One call of the door's own stays parked, and ends that when an owner comes.
It is a flag and no new cause, so that older libraries still try another node.

That alone left a client with feeds on 60 dead shards waiting as before, since each shard had to be found out by a request of its own. So the first stuck shard has the door ask for the owners of all, at most twice a minute.

## Many records

They are ordinary reads too: each record, and then each of its histories up to the length that it showed. A new request to the owner could have read both at one moment, at the price of a second path through routing and admission.

A record that can't be read fails the whole call, unless the caller asks for `partial`. JSON leaves out a false `found`, so a client that overlooked a `refusal` would take a parcel on a dead shard for one that does not exist.

## Checksums and claims

The checksum on `INVALID` is a SHA-256, cut to 64 bits, because every language has that built in. Node has had a CRC-32 only lately, and Python has no CRC-32C. It is worked out for every body, so that none need be kept until its answer.

Any UTF-8 was a legal key, so no key was free for outboxes' claims. A key that is not UTF-8 can't travel in JSON or protobuf, and proxies refuse NUL. They begin with U+FDD0, which Unicode reserves for programs' own use.
Who may write one follows from the key and the `client` alone. Tokens already guard the `client`, so they needed no new rule, and the guard holds in a cluster without them.
