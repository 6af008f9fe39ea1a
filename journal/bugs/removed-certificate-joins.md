# removed-certificate-joins

**State.** Fixed.

**Found by** an independent test, as an operator would try 1.1.0.

**How it showed.** A node was removed. Its certificate joined again from an empty directory, and was given four shards. `token revoke` of its name had said "revoked".

**Cause.** Nothing but new keys could end a certificate, and any name passed for a client's.

**Fix.** [A removal revokes the node's certificates](../access.md#certificates), and `token revoke` refuses a node's name.

**Cost.** A node needs a new certificate to return. The catalog pauses for about a second.

**Test.** `TestRemovingANodeShutsItsCertificatesOut` and `TestOneCertificateIsRevokedAlone` in `test`.
