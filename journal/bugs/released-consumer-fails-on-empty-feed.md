# released-consumer-fails-on-empty-feed

**State.** Fixed, and never released.

**Found by** an independent test of the fix for [first-cursor-skips](first-cursor-skips.md).

**How it showed.** A consumer that was built with the Go library of 1.0.0 waits on a feed that has no event yet. Once the upgrade is finalized it fails with `ErrInvalid`,
and so does each one that starts later.

**Cause.** That fix gave a cursor from before the first event a fourth part. The library checks each request before it sends it, and takes only cursors of three parts.

**Fix.** The moment stands in the incarnation's place, with the top bit set (`api/history.go`). The old library reads that and prints it back unchanged.

**Cost.** None. Today's Go library checks cursors too, so their layout cannot change while either is in use.

**Test.** `TestTheLibraryOfTheFirstReleaseAcceptsEveryCursor` in `api`.
