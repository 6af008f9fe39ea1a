# late-owner-erases-early

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes of time.

**How it showed.** An owner and one follower heard the other three nodes 3.6 s late. The owner gave a record 15 s to live, and was killed. The record was gone after 12.4 s.

**Cause.** So that [a slow link would put off no deadline](slow-link-puts-off-deadlines.md), a follower took the difference between its own time and an entry's for time on the way. But late rows had held the owner's time back, and the next owner's odometer counted that lag.

**Fix.** That is undone: an entry's age counts from its arrival. Votes keep their dates, since a node whose time is late gives none.

**Cost.** That half of the older bug is open again.

**Test.** `TestAnOwnerWhoseTimeIsLateShortensNoLife` in `internal/verify/sim`. It is the first story with links that are over a second late, and the checkers now count those as bad, like thin ones.
