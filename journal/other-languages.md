# Libraries for other languages

60,000 of Parcelwise's 60,900 clients are Android handhelds, and the only library was in Go. We could wrap the Go library for each language, port its stream, or write small ones over HTTP.
We chose HTTP, with one write in flight. That drops `after`, the map of shards, pings and the retry budget, so each library is a few hundred lines. What decided it: a scanner makes
about one write in two seconds, so pipelining would buy it nothing, and each rule that is left out is one that can't be got wrong three more times.

## The options

Only the last was built, so there are no figures for the others.

| Option | Why not |
|---|---|
| Go's library behind a C interface, as TigerBeetle does with Zig | One set of rules, but Go's runtime in every app, and a native build for each platform. |
| The stream in each language | The least cost for a node, and a silent node is found in 0.6 s. But it needs protobuf, frames and all eleven rules. |
| gRPC | The same rules as HTTP, and a large dependency. |
| **JSON over HTTP** | Each language has it built in. |

The price is that a request costs a node two to three times as much [as on the stream](client-protocol.md), and that a silent node costs a scanner up to 10 s.

## Three small choices

**A sample of the time lasts one second.** The Go library keeps one for a fifteenth of the window, but HTTP does not tell the window. The outbox [needs a fresh one anyway](outbox.md).
So a scanner that writes seldom makes two requests for each write.

**After `INVALID`, always cancel.** `INVALID` speaks of one copy, and an earlier one may have applied. We began to count attempts, to know whether there had been one.
But Java's HTTP client resends without saying so. A cancel costs a round trip on a rare path, and needs no count.

**SQLite's rollback journal, not its log.** The write-ahead log is the usual advice, and is quicker. But SQLite reads it up to the first bad checksum, and takes the rest for a torn write.
That is the very bug that the Go outbox had with bbolt: one flipped bit undoes the commit that saved an id, and the write goes again under another. This comes from SQLite's documents, and we did not try it.

## What an independent test changed

It found 24 bugs in the three, most of them in plain use. They came down to [six rules](../clients/conformance/rules/libraries.md), and each has its account among [the bugs](bugs).
Two choices above did not last. An `INVALID` cancel proves nothing, so the write stays unknown. And Java no longer uses the platform's HTTP client, which can neither end a send nor drop the connections that it keeps.

## One suite for all

Each library gets a driver of about 80 lines, and the suite talks to that. The proxy knows both HTTP and the stream, so the Go library meets the same cases.

Random kills seldom fall between a send and its answer. So the proxy itself kills the program, at the moment that it holds a write or the answer to one.

We could not step the machine's clock. The proxy could have shifted every `now` and `seq`, which would reach all languages. But that is a step of cluster time against *both* of the device's clocks,
which is another fault. libfaketime steps only the wall clock, as a person or a carrier's network does. Go programs don't see it.

All three libraries passed at their first run, which proves little. So four bugs are planted in one of them at every run of CI, and each must fail its own case.

    go test ./clients/conformance -languages python -run Planted
