# postgres-ignores-revoked-certificate

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** With `PGSSLCRL`, `psql` refused a server whose certificate was revoked, and `changes --to` copied every change there.

**Cause.** pgx passes over the variables that it lacks.

**Fix.** The verb refuses to run with that variable, with the others that choose or refuse a server, or with `~/.postgresql/root.crl`. It still can't check such a list.

**Cost.** Whoever has one of them set must unset it for the verb.

**Test.** `TestAListOfRevokedServersIsNotPassedOver`.
