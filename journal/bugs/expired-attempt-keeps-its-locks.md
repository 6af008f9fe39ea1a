# expired-attempt-keeps-its-locks

**State.** Fixed.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** A write whose id left the window during its attempt was told `EXPIRED`, and its part stayed locked for 1.4 s.

**Cause.** Only the verdict that an id is fresh led back to the attempt.

**Fix.** Any verdict that keeps the write from applying ends its attempt.

**Cost.** None.

**Test.** `TestAWriteThatExpiresDuringItsAttemptReleasesItsLocks` in `owner`.
