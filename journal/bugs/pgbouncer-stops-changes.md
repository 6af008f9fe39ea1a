# pgbouncer-stops-changes

**State.** Fixed.

**Found by** an independent test with the tools that users have around them.

**How it showed.** Through PgBouncer in transaction mode, `waybill changes --to postgres://` worked once. Every later run ended with "prepared statement already exists". Nothing was lost or doubled.

**Cause.** The driver prepares each statement under a name that it makes from the text. Those statements outlived the client on the pool's connection.

**Fix.** The destination uses unnamed statements. Its other state, such as settings, locks and cursors, already ended with each transaction.

**Test.** `TestConsumersTakeTurnsAtAPooledConnection`, with a real PgBouncer.
