# go-writes-wait-behind-dead-reads

**State.** Fixed.

**Found by** an independent test of the Go library.

**How it showed.** A client had 600 writes waiting for one shard without a majority, and 2,000 reads without deadlines for another. The first shard came back, and the writes waited for another 22 to 35 s.
In 2 to 4 of 12 clients with one connection they reached their deadlines of 70 s.

**Cause.** Calls to dead shards [take turns](dead-reads-starve-go-writes.md), call by call, so a shard's next try comes after all the reads that are in the line. Why some clients waited longer was not traced.

**Fix.** One read asks for all of a dead shard's, and the others wait in the client until it is answered. So shards take turns, and not calls.

**Cost.** Those reads take one more round trip when the shard is back.

**Test.** `TestWritesFindThatTheirShardIsBackBehindThousandsOfDeadReads` in `client`, where the writes waited 24 s.
