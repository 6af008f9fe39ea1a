# python-fork-loses-queued-writes

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A Python program opens its Outbox and then forks a worker (multiprocessing's default on Linux). The worker is not locked out: it
inherits the connection, which believes that it holds the file alone and trusts its own cache. Each put of the worker returns a number
("once it is on disk"). The parent never sees those rows, gives out the same numbers, and writes over them.

**Cause**, by the lines of 1.0.0. clients/python/waybill/queue.py:10 and :29. The child inherits a connection in locking_mode EXCLUSIVE, which never looks at the lock or the file again; there is no check of the pid.
The parent's cache does not see the child's rows, and outbox.py:50 with REPLACE (queue.py:46) writes over them. The child has no sender thread either, so its wait never ends.

**Fix.** An outbox refuses every call in a process that did not open it. A fork waits for a commit to end, and the child closes its copies of the connections, so that it can open the file once the parent has let go. New rows are inserted, and replace nothing.

**Cost.** A program must open its outbox after it forks. One process's outboxes commit one at a time.

**Test.** `TestPythonForks` in `clients/conformance`.
