# consumer-outlives-its-token

**State.** Fixed.

**Found by** reading the code.

**How it showed.** `changes --follow` ended when its token expired or was replaced, though the file had a new one.

**Cause.** The verbs read `--token-file` once. Go's consumer also renewed only once within one outage.

**Fix.** A verb that reads or writes records reads the file again when its token is refused. `changes --follow` waits until the file has another, and says so.

**Cost.** Such a consumer no longer exits when it is revoked while it runs.

**Test.** `TestANarrowTokenFollowsToADestinationAndIsRenewed`.
