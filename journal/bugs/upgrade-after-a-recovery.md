# upgrade-after-a-recovery

**State.** Fixed. No release has it.

**Found by** an independent test of the upgrade from format 5.

**How it showed.** Under 11942f21, a forced recovery lost a write whose follow-up was done. After the upgrade, each node that came to own that shard failed with "malformed encoding", and the old backup neither exported nor restored.

**Cause.** The fix of [lost-claim-doubles-a-follow-up](lost-claim-doubles-a-follow-up.md) had added to a shard's state of follow-ups, while format 5 was still a draft. Its reader demanded the new number. The sample of format 5 has no recovery in its past.

**Fix.** The reader takes the shorter state. That names no targets, so a search would have waited for ever for their answers. It is now answered at once, and says that it could have found no sign of those follow-ups.
We read that build's other changes of encodings too: all are of packets, or new kinds of note.

**Left.** Format 5 noted no signs. So a follow-up that it did, and whose write a recovery loses only after the upgrade, is not found by a search either.

**Test.** `TestASearchIsAnsweredAfterARecoveryUnderFormat5` in `internal/engine/owner`.
