# close-in-handler-loses-python-put

**State.** Fixed.

**Found by** an independent test of the clients, after 1.0.0, which did not have it.

**How it showed.** A SIGTERM handler called `close` and `sys.exit`. In 9 of 69 stops the interrupted `put` returned its number, and the write was not in the file.

**Cause.** The guards are re-entrant, so `close` ran inside the put's transaction, rolled it back and committed a head of its own. The put took the changed head for its own commit.
The other libraries have no such way in: Go's and Java's handlers and hooks have threads of their own, and TypeScript's transactions are synchronous and run none of the program's code.

**Fix.** One rule: a thread that is in a call of an outbox can't begin another. The second call raises `RuntimeError` and does nothing, as with Python's own files.
`close` is put off instead: a thread does it once the interrupted call has ended. A call that only waits, in `wait`, holds nothing, and a handler may use the outbox then.
The rule covers a second outbox too, as all share the guard against forks, and a `put` in a `put`, which waited for ever.

**Cost.** A handler that reads the outbox must catch `RuntimeError`, or leave the work to a thread. If it does not, the put that it ends is taken back, as for any exception.

**Test.** `TestPythonPutIsInterrupted` in `clients/conformance` (`testdata/reenter.py`) makes each call at each moment of a put.
