# polled-feeds-starve-writes

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [dead-feeds-stop-live-reads](dead-feeds-stop-live-reads.md), which caused it.

**How it showed.** A Java, Python or TypeScript client of a secured cluster followed 250 quiet feeds, over a round trip of 0.2 s. Its writes and reads took many seconds, or timed out. Go's feeds share one stream.

**Cause.** Polls had no bound, and took the token's 16 connections.

**Fix.** Once a node has refused a connection, each attempt of a feed needs a place: one of 4 to be held in, or else one of 4 to poll from. That leaves 6 for reads, and one each for a write and the outbox.

**Cost.** Only 4 feeds then hear of an event at once, where 8 did. A turn of the others takes a quarter of a round trip for each, if that is over a second: about 12 s in the case above.

**Test.** The conformance case `dead-feeds`. It used to require that all polls be out at once, and now that they leave connections, and that a write and a read go on.
