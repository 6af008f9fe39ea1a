# restore-takes-a-rehearsals-revocations

**State.** Fixed, for a rehearsal that is stated to be one.

**Found by** an independent test of [the fix for successors](restore-ignores-a-successors-revocations.md), by reading.

**How it showed.** A restore was rehearsed beside the live cluster. The copy revoked a name, and was backed up to the same place. A later real restore then refused that name's tokens.

**Cause.** Every cluster that was restored from another counts as its successor.

**Tried, and undone** (de481711). One that was restored with `--beside-old` counted as a rehearsal if its source had a later cut at which it was not retired. The restore passed over its lists.
The flag alone would not do, as a real restore needs it where a proxy answers for the old nodes. Nor would the later cut alone, as a lost cluster may come back with its backup running.

But one disaster can have both, and [a stolen token then worked again](real-successor-counts-as-a-rehearsal.md). That is worse than a sound one that is refused, which shows at once and can be issued anew.
The rule also [missed a rehearsal's own copies](second-rehearsal-passes-revocations-on.md). A sound one needs the operator's word that a restore is a rehearsal, which `--beside-old` is not.

**Fix.** `restore --rehearsal` is that word. The restore stores an empty object for the new cluster in the place that it reads from, and a later restore from there passes over that cluster (`backup/successors.go`).
It still counts a cluster that was really restored from a rehearsal. A field in the map would have needed a new format.

**What is left.** A rehearsal without the flag still counts as a successor, as nothing tells it from one. So does one that could not write its object, or is backed up to another place than it read from. The restore says so in the first case.

**Test.** `TestARestoreTakesNoRevocationsFromARehearsal` in `test`. `test/known/restore-takes-a-rehearsals-revocations` leaves the flag out, and is expected to fail.
