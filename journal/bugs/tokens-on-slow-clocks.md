# tokens-on-slow-clocks

**State.** Fixed.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** A token has expired, and is refused. The wall clocks of two nodes of three then step an hour back, and the token
writes again, also through the node whose clock is right, although cluster time is right and has passed its end.

**Cause**, by the lines of 1.0.0. A token's end is held against the wall clocks, which can step back.

**Fix.** A token is also refused once its end lies in the time that [has surely passed](../wrong-clocks.md), which no wall clock takes back. Revocations are forgotten only by that time too, so a start on fast clocks does not drop them at once.

**Cost.** Before `finalize`, or where 1.0.0 once started on fast clocks, tokens end by a cluster time that is ahead.

**Test.** `TestAnExpiredTokenStaysSoOnSlowClocks` in `internal/auth/token`.
