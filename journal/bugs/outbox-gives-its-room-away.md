# outbox-gives-its-room-away

**State.** Fixed.

**Found by** an independent test of the Go library's fixes.

**How it showed.** Another program had filled the disk and went on appending. After a few refused puts it had the outbox's room too, and no write was ever sent.

**Cause.** The fix of [full-disk-wedges-outbox](full-disk-wedges-outbox.md) gave all its room up whenever the disk was full, also for a `Put` that it refused.

**Fix.** It gives up only what the next append or rewrite needs, and takes back as much as it can.

**Cost.** None.

**Test.** `TestAnOutboxThatHasFilledItsDiskCanEmpty` in `client/outbox`.
