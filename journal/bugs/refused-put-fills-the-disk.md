# refused-put-fills-the-disk

**State.** Fixed.

**Found by** an independent test of the fixes to the Java, Python and TypeScript libraries. Its test then showed it in Go.

**How it showed.** One large put was refused, and left no free room. Only about 30 of 100 small ones were then taken.

**Cause.** The put grew the room's file until the disk was full, and left it so. No release had this bug.

**Fix.** A put that is refused cuts that file back to what it was.

**Cost.** None.

**Test.** The conformance case `outbox-refused-put`.
