# second-rehearsal-passes-revocations-on

**State.** Fixed, as a case of [restore-takes-a-rehearsals-revocations](restore-takes-a-rehearsals-revocations.md).

**Found by** an independent test of [the attempt to leave out rehearsals](restore-takes-a-rehearsals-revocations.md).

**How it showed.** A second rehearsal was restored from the first one's backup. A real restore said that it passed over what the first had revoked, and revoked it all the same.

**Cause.** The second had inherited the list, and counted as a successor.

**Fix.** Each rehearsal is stated to be one, and a restore passes over each.

**Test.** That of the wider bug.
