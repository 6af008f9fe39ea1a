# interrupted-remove-cannot-go-on

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** `node remove n4 n5 n6` was killed once n4 was done. The same command then failed at n4's name each time, so n6 stayed, with a good certificate.

**Cause.** A name with nothing left to revoke gives 404, which ended the verb.

**Fix.** It removes the other nodes first, and says so. It still fails for the unknown name, which may be a misspelling.

**Cost.** A misspelt name no longer keeps the others from being removed.

**Test.** `TestRemoveGoesOnPastANodeThatIsWhollyRemoved` in `admin`.
