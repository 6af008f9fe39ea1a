# typescript-runs-out-of-ports

**State.** Fixed.

**Found by** an independent test of the fix for [repeated-answer-goes-to-the-next-write](repeated-answer-goes-to-the-next-write.md), before any release had it.

**How it showed.** Through a gateway that drops `Waybill-Request`, a TypeScript client filled its host's ports with TIME_WAIT, and fell from about 1,300 to 200 reads a second.

**Cause.** Each request then takes a connection, which the client closed first, so its port stayed in TIME_WAIT. Java and Python reset theirs.

**Fix.** After such an answer, requests say `Connection: close`, and the client gives the other end 100 ms to close first.

**What did not work.** A reset, which Node can do only to a plain connection. To open that first and run TLS over it broke the dial of a name whose first address refuses. To replace the socket's `destroySoon` fails an assertion of Node's.

**Cost.** The gateway has the TIME_WAIT, on its listening port. The client does not wait after an answer that came in several pieces, and may then still close first.

**Test.** The conformance case `unnamed-answers-free-ports`.
