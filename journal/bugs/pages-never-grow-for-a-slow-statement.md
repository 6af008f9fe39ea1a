# pages-never-grow-for-a-slow-statement

**State.** Fixed.

**Found by** an independent test of the fixes of changes and backups.

**How it showed.** With a trigger of 21 s for each statement, pages stayed at about 1,150 changes, so the table got 55 a second for good.

**Cause.** A page grew only after one that took under 20 s, as if all time went on rows.

**Fix.** The first full page, after the start or an error, sets the time allowed to at least four times what it took. A page may then be as large as would take two thirds of that time if all went on rows, and at most four times one that was put.
While the size changes, Go's library asks for no page ahead. Without that, three pages had each size, and the case took 169 s.

**Not chosen.** Raising the 20 s to 40 s: three pages are under way, so growth from the size last asked for would overshoot the minute. And a trigger of 41 s would have the same bug.

**Cost.** Pages still start small, so the case takes 86 s where 11942f21 took 22. A transaction may last longer. An open destination keeps its first time limit, so a page may fail once before the longer one holds.

**Tests.** `TestPagesComeToFitAnyDestination` and `TestNoPageIsAskedForAheadWhileTheCallerFindsItsSize`.
