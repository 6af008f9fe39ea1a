# real-successor-counts-as-a-rehearsal

**State.** Fixed.

**Found by** an independent test of [the attempt to leave out rehearsals](restore-takes-a-rehearsals-revocations.md), which caused it.

**How it showed.** A lost cluster was restored with `--beside-old`. Its machines came back without clients, were backed up once more, and were retired. The new cluster revoked a stolen token. After a later restore of the old one's backup, that token worked.

**Cause.** That one cut made the successor count as a rehearsal for good.

**Fix.** The attempt is undone, so every successor's lists are taken.

**Cost.** So are a rehearsal's again.

**Test.** `TestARestoreTakesTheRevocationsOfASuccessorWhoseSourceCameBack` in `test`.
