# time-out-excuses-the-holder

**State.** Fixed.

**Found by** an independent test of the fix of [old-disk-and-reused-former-member](old-disk-and-reused-former-member.md), which had missed it.

**How it showed.** As in that bug, with the write's holder down for longer than `--replace-after`. The wait then ended with no operator, and the write was lost. `node remove` of the holder did the same at once.

**Cause.** The catalog was as old as the disk. It took the holder for a node that has nothing, and listed it as gone. Such nodes were not waited for.

**Fix.** They are (`shard/inquiry.go`).

**Cost.** A rebooted replica one of whose peers has lost its disk also waits for a dead node that was replaced, until `do-without`, unless [that peer's refill has begun](long-dead-node-stops-a-refill.md). So remove dead nodes in good time.

**Test.** `TestDiskGoesBackAndAFormerMemberIsEmpty` in `internal/verify/sim`.
