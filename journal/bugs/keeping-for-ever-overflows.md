# keeping-for-ever-overflows

**State.** Fixed.

**Found by** [an independent test](../runs/settings-and-stale-reads.md).

**How it showed.** After `config set keep-outcomes 2000000h`, an `erase-within` of 1 s was accepted.

**Cause.** One and a half times 195 years does not fit in a duration. The time that stores get to purge outcomes was wrong too.

**Fix.** Those sums take any longer time for a century.

**Test.** `TestToKeepForCenturiesOverflowsNothing`.
