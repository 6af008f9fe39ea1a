# one-context-reorders

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** WriteAsync says that the callbacks of writes to a key that end in ErrNotSent run in issue order, so that each may
issue its write again, and the journal says to give the writes one context for an exact order. But each write watches
that context from a goroutine of its own. They wake in any order, each ends a part of the chain, and each runs its
part's callbacks beside the others. A device is offline, one goroutine issues 20 appends to a key under one deadline,
and each callback issues its write again. They then apply shuffled.

**Cause.** Each write watched its context from a goroutine of its own. Those woke in any order, and each ran the callbacks of its part of the chain beside the others.

**Fix.** A chain is ended from its oldest write whose context has ended, and the callbacks of two chains never mingle.
A write that another goroutine issues before a callback has issued its own again still goes first. That is the order of the calls, and the library can't tell the two kinds apart.

**Cost.** None.

**Test.** `TestWritesWhoseContextsEndTogetherCanBeIssuedAgainInOrder` in `client`.
