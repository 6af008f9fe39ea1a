# removal-spares-a-certificate

**State.** Fixed. No release had it.

**Found by** [an independent test](../runs/access.md) of certificates.

**How it showed.** The asked node was killed in `node remove`, after the edit. A second run said that there was no such node. The certificate then joined from an empty directory, and was given three shards.
The verb also said only "removed" when a node that was cut off still took the certificate, and when it had revoked nothing.

**Cause.** The verb begins with a drain, which failed before the request that revokes. That request dropped the list of nodes that had not confirmed.

**Fix.** A second run revokes what is left, and the verb says where a certificate still works.
That of a node which has been dead since 1.1.0 is known to no node, and [must be revoked by its file](../../docs/operators/access.md#revoking-certificates).

**Test.** `TestARemovalThatEndedHalfwayIsRunAgain` in `test`.
