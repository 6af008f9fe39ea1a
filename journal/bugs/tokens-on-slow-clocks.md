# tokens-on-slow-clocks

**State.** Open.

**Found by** an independent test of access, after 1.0.0.

**How it showed.** A token has expired, and is refused. The wall clocks of two nodes of three then step an hour back, and the token
writes again, also through the node whose clock is right, although cluster time is right and has passed its end.

**Cause**, by the lines of 1.0.0. A token's end is held against the wall clocks, which can step back.

**Fix.** None has been tried yet.

**Test.** `test/known/tokens-on-slow-clocks`, which is expected to fail.
