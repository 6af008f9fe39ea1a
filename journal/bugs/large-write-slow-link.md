# large-write-slow-link

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** A write that takes its link more than about 20 s never gets an answer, and nothing behind it does either. The library's
pings lie behind the write, so it gives the connection up as silent and starts the write again. Its patience doubles
only five times. Here an outbox has one write of 200 KiB, which is within the limits, and five small ones to other
shards, on a sound link with 64 kbit/s on the way up.

**Cause.** The library's pings lay behind the write, and the node said nothing while a frame came in. It also gave a frame only 10 s.

**Fix.** The node sends notices while a frame grows, and waits for as long as 8 KiB come in each 10 s. The library counts such a notice as an answer.

**Cost.** A notice of a new kind on the stream, which a library of 1.0.0 takes as a sign of life.

**Test.** `TestALargeWriteGetsThroughASlowLinkAtTheFirstAttempt` in `client`; `TestAClientHearsThatItsLargeRequestIsArriving` and `TestOnlyAClientThatMovesTooFewBytesIsDropped` in `server`.
