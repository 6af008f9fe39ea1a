# outbox-locks-lost

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** Two more ways in for a second process, though "one process may have the file open".
Go: the lock is on Path+".lock" alone. A start script removes that as stale while the program runs, and starts another. Both send
the queue under ids of their own, and each write applies twice.
Python: a program opens its outbox and daemonizes (it forks, and the parent exits). The lock ends with the parent. A second program
is let in and queues a write. The daemon's next put, from its stale cache, gets the same number and overwrites that.

**Cause**, by the lines of 1.0.0. The Go outbox locks only a side file, which can be removed (client/outbox/internal/mirror/mirror.go:40). The Python outbox's lock does not pass to a forked child.

**Fix.** For Go, that of [two-names-one-outbox](two-names-one-outbox.md). For Python, that of [python-fork-loses-queued-writes](python-fork-loses-queued-writes.md): the daemon's put is refused.

**Cost.** See those.

**Test.** `outbox-second-program` and `TestPythonForks` in `clients/conformance`.
