# void-id-looks-young

**State.** Fixed. Version 1.3.0 does not have it: it came when [a floor became a recorded id](../outbox-floors.md).

**Found by** an independent test of that change, which played the same stories to the outbox of 1.3.0 and to the new one. It was shown only in the model.

**How it showed.** A write was saved with its id, and that id never arrived. The file was backed up once the id was void. The original sent the write under a claimed id, and a recovery lost the claim.
After outcomes were gone, the backup was opened on a clock that had been set back, and the write applied twice.

**Cause.** Such a write had come to take its age from the device's clock alone. That widened [what is left of an older bug](lost-claim-doubles-a-follow-up.md) to writes that were queued online.

**Fix.** The clock can't make a write younger than an id that the write has had (`outOfSight` in `lookback.go`). On a right clock, that changes nothing.

**Test.** The story `void-id-on-a-clock-set-back`, whose transcript all four libraries follow.
