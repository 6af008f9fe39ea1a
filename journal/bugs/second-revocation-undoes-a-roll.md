# second-revocation-undoes-a-roll

**State.** Fixed, but for a remnant.

**Found by** reading, in the fix of [retired-key-undoes-a-revocations-roll](retired-key-undoes-a-revocations-roll.md). An independent test then showed it.

**How it showed.** Under a window of 15 s, an outbox's token was revoked 6 s after a write got its id, and again 12 s later. The write ended as `EXPIRED`, and never applied.

**Cause.** The list has one moment of each kind for a name, and a [roll](revoked-token-expires-queued-write.md) is made over a window after its moment. So the first was never made, and the second began after the id.
An owner had the same mistake: of two rolls that it made for one name in one step, the second overwrote the first.

**Fix.** A node goes on telling its owners the last four moments of a name that were replaced (`revocation/cutoff.go`), and an owner keeps both rolls (`owner/rolls.go`).
A moment only says when to make a roll, so one too many can't double a write. No format changes.

**Cost.** A roll for each moment, where a burst of them had one. A name still keeps its last eight.

**What is left,** by reading. Replaced moments are only in memory. One is missed if the owner's node restarts before the roll or never heard of it, or if five later ones come first.

**Test.** `TestOwnersAreStillToldAMomentThatALaterHasReplaced` in `internal/control/revocation`, and `TestTwoRollsOfANameThatAreMadeTogetherAreBothKept` in `internal/engine/owner`.
