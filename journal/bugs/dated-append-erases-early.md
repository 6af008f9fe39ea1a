# dated-append-erases-early

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes of time.

**How it showed.** Two wall clocks of five were 1.7 and 0.9 s slow at a start of all, and the first was the owner's, which heard the others 0.8 s late. It took a write and died, and the last node started. A record with 20 s to live was gone after 18.34 s.

**Cause.** Followers counted an entry's age from its append's date (0e87cc59). So the 0.8 s by which the owner's time lagged passed for time on the way. The later rise of 0.9 s then fitted in the odometer's slack, which the sum would have passed.

**Fix.** That is undone.

**Cost.** [slow-link-puts-off-deadlines](slow-link-puts-off-deadlines.md) is as it was before.

**Test.** `TestAnOwnerWithASlowWallClockShortensNoLife` in `internal/verify/sim`.
