# revocation-list-bars-plain-postgres

**State.** Fixed.

**Found by** an independent test of the fixes of changes and backups.

**How it showed.** By reading: with a `~/.postgresql/root.crl`, `changes --to` refused even `sslmode=disable`, where `psql` has no use for the list.

**Cause.** [The check](postgres-ignores-revoked-certificate.md) did not ask whether TLS might be used.

**Fix.** The file is refused only if some way of connecting has TLS.

**Cost.** None.

**Test.** `TestAListOfRevokedServersBarsOnlyTLS`.
