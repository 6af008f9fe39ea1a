# feeds-starve-writes

**State.** Fixed.

**Found by** an independent test of the clients, after 1.0.0.

**How it showed.** A Java, Python or TypeScript client of a secured cluster follows 16 quiet feeds, and no write of its own gets through.

**Cause.** Each feed held one of the 16 connections that a node allows a name, and the refusal of the next is `OVERLOADED`, for which they stayed.

**Fix.** They leave a node that hangs up with that refusal. From then on only a few feeds wait at a node, and the others are asked each second, [a few at a time](polled-feeds-starve-writes.md).

**Cost.** Those others hear of an event up to a second late. The first write that is refused may wait 10 s.

**Test.** `many-feeds` in `clients/conformance`.
