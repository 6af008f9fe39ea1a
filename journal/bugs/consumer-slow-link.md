# consumer-slow-link

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** A consumer always asks for 1,000 events, and gets none until the whole page is there. On a slow link the node takes it
for a client that does not read, because its socket has no room for 10 s, and hangs up. The library then asks for the
same page again, for ever. Here the feed has 1,000 events of 400 bytes, which a link of 48 kbit/s carries in 75 s.

**Cause**, by the lines of 1.0.0. 27,45 counts a client as "not_reading" (the metric shows it) if the kernel has taken no more bytes for 10 s, which on a slow link it has not, while the socket's buffer drains. client/feed.go:58 always asks for 1,000 events, never asks for fewer after a failure, and offers no setting.

**Fix.** None has been tried yet.

**Test.** `test/known/consumer-slow-link`, which is expected to fail.
