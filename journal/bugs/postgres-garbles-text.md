# postgres-garbles-text

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** With a database or role whose `client_encoding` was `LATIN1`, `depot/Zürich` was stored as `depot/ZÃ¼rich`, and the verb reported success.

**Cause.** The driver sends no encoding, so the server converted our UTF-8 from the session's default.

**Fix.** Each transaction sets its own, which also holds behind a pooler. A cursor that was stored under a garbled prefix is renamed, or its consumer would start again and double its rows.
Kafka takes bytes, and was not concerned. A table's name of 63 bytes, which PostgreSQL would also give to its cursors, is now refused with a reason.

**Cost.** Rows that were garbled stay so. If the table's own name was garbled, the verb makes the right one and starts again there.

**Test.** `TestPostgreSQLGetsTextAsItIsWhateverItsSessionsExpect`.
