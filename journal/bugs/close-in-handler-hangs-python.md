# close-in-handler-hangs-python

**State.** Fixed.

**Found by** an independent test of the fixes to the clients.

**How it showed.** A Python program's SIGTERM handler closed its outbox while the program was reading through the same client. About one stop in a hundred hung until SIGKILL. Nothing was lost.

**Cause.** Closing a client takes the lock on its connections. The interrupted thread held it, and it was not reentrant.

**Fix.** It is reentrant. A close changes no list that the interrupted call may be about to take from.

**Cost.** None.

**Test.** `TestPythonPutIsInterrupted` in `clients/conformance` closes at each moment in the link's code, in a read and in another close.
