# go-writes-wait-behind-dead-reads

**State.** Open. It costs time, and nothing is lost or doubled.

**Found by** an independent test of the Go library.

**How it showed.** A client had 600 writes waiting for one shard without a majority, and 2,000 reads without deadlines for another. The first shard came back, and the writes waited for another 22 to 35 s.
In 2 to 4 of 12 clients with one connection they reached their deadlines of 70 s.

**Cause.** Calls to dead shards [take turns](dead-reads-starve-go-writes.md), call by call, so a shard's next try comes after all the reads that are in the line. Why some clients waited longer was not traced.

**Tried.** Nothing.

**Way out.** Give reads a deadline.

**Test.** `test/known/go-writes-wait-behind-dead-reads` is expected to fail.
