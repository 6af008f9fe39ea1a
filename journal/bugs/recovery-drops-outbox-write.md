# recovery-drops-outbox-write

**State.** Open.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** The outbox says that ErrExpired takes a device that stays away for longer than outcomes are kept. But it gives a write
an id as soon as any node tells the time, also while the write's shard has no owner. After a forced recovery each such
id is LOST, even one that was made after the recovery, while the shard waited for its fence. So every outbox that uses
the shard in the outage gives up one write as unknown, although no owner can ever have seen it.
Here the write is queued when `shard recover --accept-loss` has already given the shard its new replicas.

**Cause**, by the lines of 1.0.0. client/outbox/deliver.go:70 takes an id once any node tells the time (client/newid.go:15), whether or not the shard serves. internal/engine/core/generation.go:52 sets `Lost` a grace and a second into the future, and once/table.go:105 calls every id below it LOST. The shard is closed until then (owner/fence.go:9), but ids are still made and kept.

**Fix.** None has been tried yet.

**Test.** `test/known/recovery-drops-outbox-write`, which is expected to fail.
