# restore-forgets-revoked-certificates

**State.** Fixed.

**Found by** reasoning about [the revocation of certificates](../access.md).

**How it showed.** A node's certificate was revoked, and the cluster was later restored into one with the same keys. That one took the certificate.

**Cause.** Only the nodes kept the list.

**Fix.** Each manifest has the revoked certificates, and a restore revokes them again before it sends any data (`backup/certificates.go`).
It spares, and names, one that a node of the new cluster is using: to cut that off would stop the restore.
Clients still never see the list, and trust all that `ca.pem` has signed.

**Cost.** One more request for each cut of a cluster with TLS.

**Test.** `TestWhatWasRevokedStaysSoThoughTheRestoreIsKilledAsItOpens` in `test`.
