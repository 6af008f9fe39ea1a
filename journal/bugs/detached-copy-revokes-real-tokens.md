# detached-copy-revokes-real-tokens

**State.** Fixed.

**Found by** an independent test of the operators' tools.

**How it showed.** `token revoke` on a detached copy reached a real node whose address the copy's map still had. The real cluster then refused that scanner for good.

**Cause.** The exchange of revocations checked only the caller's certificate, which a copy shares.

**Fix.** Each exchange names the caller's cluster, and a node refuses another.

**What is left.** A copy or a real node that runs 1.4.0 names no cluster, and checks none.

**Test.** `TestADetachedCopyRevokesNothingInTheRealCluster` in `control/revocation`.
