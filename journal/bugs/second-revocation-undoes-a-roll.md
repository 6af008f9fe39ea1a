# second-revocation-undoes-a-roll

**State.** Fixed, but for a remnant.

**Found by** reading, in the fix of [retired-key-undoes-a-revocations-roll](retired-key-undoes-a-revocations-roll.md). An independent test then showed it.

**How it showed.** Under a window of 15 s, an outbox's token was revoked 6 s after a write got its id, and again 12 s later. The write ended as `EXPIRED`, and never applied.

**Cause.** The list has one moment of each kind for a name, and a [roll](revoked-token-expires-queued-write.md) is made over a window after its moment. So the first was never made, and the second began after the id.
An owner had the same mistake: of two rolls that it made for one name in one step, the second overwrote the first.

**Fix.** A node goes on telling its owners the last four moments of a name that were replaced (`revocation/cutoff.go`), and an owner keeps both rolls (`owner/rolls.go`).
A moment only says when to make a roll, so one too many can't double a write. No format changes.

**Cost.** A roll for each moment, where a burst of them had one. A name still keeps its last eight.

**Second fix.** Replaced moments are only in memory. So the write still expired if the owner's node restarted just after the second revocation. By reading, it also did if that node never heard of the first, or if five later ones came.
But a roll is due a window and two graces after its moment, so one that replaces it in time is no later than that. A roll now begins three windows before its moment (`once/roll.go`), and so covers the other's ids too.
It states only what a look-up would have said while it was made, so a longer one doubles nothing. A full one drops its oldest clients first, and so covers all that it did.
A shard reads up to three times as many of the name's outcomes for it.

**What is left,** by reading. The replaced moment must still be forgotten, and its roll be most of a window overdue when the later one comes, as in a shard without an owner. Or `--keep-outcomes` is under about four windows.
And a name keeps only its last eight rolls. A fix of either needs more moments in the list, or rolls without a bound. Neither was built.

**Test.** `TestOwnersAreStillToldAMomentThatALaterHasReplaced` in `internal/control/revocation`, and `TestTwoRollsOfANameThatAreMadeTogetherAreBothKept` and `TestARollStandsInForThatOfAMomentWhichItsOwnHasReplaced` in `internal/engine/owner`.
