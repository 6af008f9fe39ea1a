# linked-outbox-left-behind

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** The Go outbox's `Path` was a symbolic link in each release's folder. From the next release's, 0 of 10 queued writes applied, and 1,000 applied 1,482 times.

**Cause.** A rewrite renamed over the link, and left the real file behind.

**Fix.** The path is resolved first: see [two-names-one-outbox](two-names-one-outbox.md).

**Cost.** None.

**Test.** `TestARewriteThroughALinkReachesTheRealFile` in `client/outbox/internal/mirror`.
