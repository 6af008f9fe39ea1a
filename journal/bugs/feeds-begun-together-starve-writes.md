# feeds-begun-together-starve-writes

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A Java, Python or TypeScript client of a secured cluster began 200 quiet feeds at once. Twelve seconds later its writes still took up to 15 s, or timed out.

**Cause.** Whether a feed may wait at the node was decided once for all its attempts. All had begun before the first refusal, so each went on asking for a connection to hold for 10 s.

**Fix.** It is decided [for each attempt](polled-feeds-starve-writes.md).

**Cost.** None of its own. The feeds that got a connection before the refusal still keep it for 10 s, so a client that knows one node may wait that long once.

**Test.** The conformance case `feeds-begun-together`.
