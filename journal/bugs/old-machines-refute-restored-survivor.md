# old-machines-refute-restored-survivor

**State.** Fixed. No release had it.

**Found by** an independent test of the third round of fixes to maps.

**How it showed.** A shard is recovered from a node that was put back from a copy, with two other machines under the lost names. The old machines return, and served on beside the survivor: one id got two outcomes.

**Cause.** The survivor's disk fails their marks of it, so they dropped its map unread, as if it were a rehearsal's.

**Fix.** They read it. If it has a recovery or a retirement that theirs lacks, they [dispute](rehearsed-disk-overrules-sound-nodes.md) it, and serve nothing. So they do if it is of their own catalog, for as long as that is down.

**Cost.** They stay up, and need `waybill catalog decide real` or to be switched off. A real rehearsal's disk now stops sound nodes too.

**Test.** `TestALoneDisksRecoveryIsNeitherTakenNorIgnored`, `TestRecoveryIsDisputedUntilOurOwnCatalogConfirmsIt` and its story in `internal/control/catalog`.
