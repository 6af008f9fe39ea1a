# go-library-leaves-stale-requests-in-the-kernel

**State.** Fixed.

**Found by** an independent test of the store, which cut clients off from their nodes. When the cut healed, the nodes got thousands of requests on connections that the clients had long given up.
No answer was wrong, but those copies competed with new requests just when the nodes had the most to do.

**Cause.** The Go library closed a connection in the ordinary way. The kernel then keeps what was not yet acknowledged, and goes on trying to deliver it for minutes.
The libraries for Python, Java and TypeScript, and the links between nodes, already discarded it.

**Fix.** Each connection gets `SO_LINGER` 0 when it is opened (`client/dial.go`), also one from a program's own `Dialer` if it has `SetLinger`.

**Cost.** A node sees a reset in place of an orderly end when a Go client closes. It treats the two alike.

**Test.** `TestWhatAClosedConnectionHadNotSentNeverArrives`. Without the fix, all 4 MB that had collected arrive after the close. The cut itself was not run again.
