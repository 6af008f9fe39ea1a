# large-write-slow-link

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** A write that takes its link more than about 20 s never gets an answer, and nothing behind it does either. The library's
pings lie behind the write, so it gives the connection up as silent and starts the write again. Its patience doubles
only five times. Here an outbox has one write of 200 KiB, which is within the limits, and five small ones to other
shards, on a sound link with 64 kbit/s on the way up.

**Cause**, by the lines of 1.0.0. pings lie behind the write, and the node says nothing while a frame comes in, so the connection is condemned (client/session/probe.go:111-127). The patience doubles only `maxDoublings` = 5 times (links.go:108, retry.go:20), so it ends at about 19 s. Nothing counts bytes that the kernel has sent as a sign of life. The write is the oldest call, so it goes first on each new connection. A look-up is never tried, as EXPIRED needs the whole frame too; the outbox has no way to drop it.

**Fix.** None has been tried yet.

**Test.** `test/known/large-write-slow-link`, which is expected to fail.
