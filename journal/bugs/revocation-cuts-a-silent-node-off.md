# revocation-cuts-a-silent-node-off

**State.** Fixed. No release had it.

**Found by** [an independent test](../runs/access.md) of certificates.

**How it showed.** Without `--in-use`, `certs revoke` took the present certificate of a node that was restarting, which then could not return.
Through a node that was cut off it took any other's, and exited 1. That node then listed it as revoked while it worked, and cut its sound holder off once the network healed.

**Cause.** A node that did not answer counted as using no certificate.

**Fix.** The verb changes nothing if the certificate's node is silent, or the asked node reaches no other, unless it has `--in-use`. If no other node confirms, it says that this one has revoked it.

**Test.** `TestASilentNodeMayBeUsingItsCertificate` in `test`.
