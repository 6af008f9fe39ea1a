# repeated-answer-goes-to-the-next-write

**State.** Fixed.

**Found by** a reading of Java's `Link.giveBack`, and then shown with a proxy that repeats answers.

**How it showed.** A write whose condition had failed ended as applied, with the results of the write before it. Java, Python and TypeScript all did so.
Go's writes go on the stream, whose answers name their requests, but its list gave one page twice.

**Cause.** An answer over HTTP/1.1 names no request. It is whatever comes next on the connection.

**Fix.** Each request has a random `Waybill-Request` header, which the node repeats. An answer with another value counts as silence.
One without the header is taken, as a gateway may drop it, but its connection is not used again. So no connection ever has a stray answer that could pass.

**Not chosen.** To look for unread bytes before a connection is used again misses a copy that comes late. To drop only the one connection would let a proxy that repeats
every answer stop asynchronous writes for good: each greeting would succeed, and each batch behind it fail. So after a wrong answer no connection is used twice for a minute.

**Cost.** About 40 bytes each way. Behind a gateway that drops the header, and with a node that does not know it, each request takes a new connection.

**Test.** The conformance cases `repeated-answers` and `repeated-answers-unnamed`.
