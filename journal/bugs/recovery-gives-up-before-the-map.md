# recovery-gives-up-before-the-map

**State.** Fixed.

**Found by** an independent test of the second round of fixes to maps.

**How it showed.** `shard recover` failed with "n3 does not have the latest map yet" in 3 of 16 runs of a test.

**Cause.** Since [rival maps](../catalog.md#rival-maps) are weighed, a node takes 8 to 10 s on a busy machine to follow a rebuilt catalog. The verb waited for 8. No release had this bug.

**Fix.** It waits a minute for a node that answers and is only a map behind. The delay itself is [mended too](rebuild-followed-late.md).

**Cost.** None.

**Test.** `TestRecoveryKeepsAllThatTheSurvivorHad` in `test`, unchanged, which showed it only now and then.
