# do-without-counts-no-shards

**State.** Fixed.

**Found by** a check before the release of 1.4.0.

**How it showed.** `waybill node do-without n3` could print `n2 waits for n3, in 0 shards`, which reads as if nothing waited.

**Cause.** A node can wait for a peer although none of its replicas does, as when only its member of the catalog waits. The command always printed the count.

**Fix.** The command prints `n2 waits for n3`, and adds a count only if there are shards.

**Cost.** None.

**Test.** `TestDoWithoutCountsShardsOnlyIfSomeWait` in `cmd/waybill`.
