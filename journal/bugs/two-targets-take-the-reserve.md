# two-targets-take-the-reserve

**State.** Fixed.

**Found by** an independent test of the fixes for access, before their release.

**How it showed.** Two target shards were away, and one token filled a queue for the first and then for the second, with 48 writes. A name with nothing queued then got `QUEUE_FULL` for one small follow-up to the first.

**Cause.** The fix of [one-token-stops-follow-ups](one-token-stops-follow-ups.md) worked out what was left of the reserve from the whole queue and the target's line. Other lines may grow after that one is full, and so seemed to use the reserve up.

**Fix.** The queue counts what has come in through the reserve (`followup/queue.go`). It may still have 18 MiB in all.

**Cost.** The line for a single target that is away may reach 10 MiB, where it was 9. The count is not saved: a new owner works it out from what is still queued, and may find it lower.

**Test.** `TestOneNameLeavesTheReserveHoweverManyTargetsAreAway` in `internal/engine/owner`.
