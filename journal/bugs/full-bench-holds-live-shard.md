# full-bench-holds-live-shard

**State.** Open.

**Found by** an independent test of the fixes to the Go outbox.

**How it showed.** Two nodes of five are down, and a Go outbox has writes for 200 dead shards, which is more than its bench has seats. Its link has round trips of 2.2 s.
Each write to a shard that serves has its first look-up ended after 2 s, and then waits for a seat behind the dead shards, which keep theirs for 30 s.

**Cause.** client/outbox/seat.go:63 ends the look-up if the bench is full, and line 79 queues it behind all dead shards, whose turns are 30 s. deliver.go starts each write at 2 s of patience again, so the outbox never learns the link, or that this shard has just served.

**Fix.** None has been tried yet.

**Test.** `test/known/full-bench-holds-live-shard`, which is expected to fail.
