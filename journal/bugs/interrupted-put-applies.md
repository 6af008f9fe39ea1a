# interrupted-put-applies

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A Python program bounded its work by a timer whose handler raised, and made each put again that had raised. 40 puts of 4000 came to between 204000 and 252000.

**Cause.** Python runs a handler as soon as SQLite's commit returns, and the commit's syncs are most of a put's time. Only SQLite's own errors led to a check of whether the commit was made.

**Fix.** After any exception, `put` takes back a write that was committed, before the sender can see it, and lets the exception pass: Ctrl-C must still end a program.
If that fails, or the exception comes once the sender may have the write, it raises `InDoubt`. A handler that runs after `put` has returned is beyond any library, so the documents say to ask `last`.
Signals at random moments then showed a hang: one in the clean-up of a `with` left a turn or a lock held for ever. Those are now let go by code in C, or again after an exception.
Java's `put` can't be interrupted, and TypeScript's is synchronous and takes no signal. Their direct writes end as unknown, with their ids.

**Cost.** A second commit for such a put. At the very end of a put, which is about 1 interrupt in 100, a `KeyboardInterrupt` becomes the cause of an `InDoubt`.

**Test.** `TestPythonPutIsInterrupted` in `clients/conformance`.
