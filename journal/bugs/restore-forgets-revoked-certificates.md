# restore-forgets-revoked-certificates

**State.** Open.

**Found by** reasoning about [the revocation of certificates](../access.md).

**How it shows.** A node's certificate is revoked, and the cluster is later restored into one with the same keys. That one has no entry for the certificate, and so takes it.

**Cause.** Only the nodes keep the list. A manifest has the revoked tokens, but no certificates. Nor does a client ever see the list: it trusts all that `ca.pem` has signed.

**To try.** Put the list into the manifest, beside that of the tokens. Until then, [revoke them again](../../docs/operators/certificates.md#limits), or give the new cluster new keys.

**Test.** `test/known/restore-forgets-revoked-certificates`, which is expected to fail. The clients' part has none.
