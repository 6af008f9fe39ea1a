# reopened-outbox-passes-its-bound

**State.** Fixed.

**Found by** an independent test of the fix of [dead-shards-stop-go-outbox](dead-shards-stop-go-outbox.md). It is in 1.0.0 too.

**How it showed.** A Go outbox lost contact, restarted, and lost it again for longer than outcomes are kept. 32 writes ended as unknown, where `MaxInFlight` allows 16.

**Cause.** After a restart the places went by the writes' numbers, and ids that were on disk already did not count.

**Fix.** Writes that have ids get their places first.

**Cost.** None.

**Test.** `TestReopeningKeepsTheBoundOnIDs` in `client/outbox/internal/machine`.
