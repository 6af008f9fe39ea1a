# sqlite-outbox-without-a-file

**State.** Fixed.

**Found by** an independent test of the clients, after 1.0.0.

**How it showed.** A program takes its outbox's path from a setting that is empty. The Java, Python and TypeScript outboxes open, and `put` returns. After a restart the writes are gone.

**Cause.** SQLite takes `""` and `:memory:` for a database without a file.

**Fix.** Both are refused.

**Cost.** A program's own tests need a real file.

**Test.** `outbox-emptied` in `clients/conformance`.
