# A list of S3 could hang, and missing credentials went unsaid

**Found** by reading, and the first was then reproduced.

**Cause.** `List` alone had no deadline, so a body that stalled held a backup for good. And the library's chain of credentials drops each source's error, and signs nothing if all fail:
an operator was told that credentials were refused, when none had been sent.

**Fix.** A list ends once no object has come for two minutes. With no credentials, the verbs fail and give each source's reason. A bucket that is open to all now needs credentials too.
**Tests:** `TestAListWhoseBodyStallsEnds`, `TestMissingCredentialsAreAnErrorThatSaysWhy`.
