# one-context-reorders

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** WriteAsync says that the callbacks of writes to a key that end in ErrNotSent run in issue order, so that each may
issue its write again, and the journal says to give the writes one context for an exact order. But each write watches
that context from a goroutine of its own. They wake in any order, each ends a part of the chain, and each runs its
part's callbacks beside the others. A device is offline, one goroutine issues 20 appends to a key under one deadline,
and each callback issues its write again. They then apply shuffled.

**Cause**, by the lines of 1.0.0. client/request.go:71 gives each write its own `context.AfterFunc`. When the shared context ends, those goroutines start in any order. Each takes the lock, ends its write and the rest of the chain (session/unsent.go:35), and runs that part's callbacks after unlocking (client/client.go:115-130), beside the other goroutines. Nothing orders the batches, and a later write does not wait for, or end, the earlier ones whose context has ended too.

**Fix.** None has been tried yet.

**Test.** `test/known/one-context-reorders`, which is expected to fail.
