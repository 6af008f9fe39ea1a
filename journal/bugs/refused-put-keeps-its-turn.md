# refused-put-keeps-its-turn

**State.** Fixed.

**Found by** an independent test of the fix of [interrupted-put-applies](interrupted-put-applies.md). No release had it.

**How it showed.** One signal in the clean-up of a Python put that had been refused hung every later put.

**Cause.** A call left the line in Python code, which a signal's handler can end.

**Fix.** A call holds a lock while it runs, which C releases. Those behind it pass over a place whose lock is free, and look once a second.

**Cost.** A call that waits for its turn wakes each second.

**Test.** `TestPythonPutIsInterrupted` in `clients/conformance`.
