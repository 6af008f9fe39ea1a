# second-rehearsal-passes-revocations-on

**State.** Open, as a case of [restore-takes-a-rehearsals-revocations](restore-takes-a-rehearsals-revocations.md).

**Found by** an independent test of [the attempt to leave out rehearsals](restore-takes-a-rehearsals-revocations.md).

**How it showed.** A second rehearsal was restored from the first one's backup. A real restore said that it passed over what the first had revoked, and revoked it all the same.

**Cause.** The second had inherited the list, and counted as a successor.

**What is left.** The attempt is undone, and its wrong message with it. The lists of both rehearsals are taken. A later fix must leave out all that descends from one.

**Test.** That of the wider bug.
