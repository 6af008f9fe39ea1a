# follow-up-write-overtaken

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** WriteThenAsync says that it follows the rules of WriteAsync, but is left out of the chain of unsent writes to a key.
A device is offline. One goroutine issues "loaded", with a deadline, and then "delivered". The deadline passes, and
the callback issues "loaded" again, as the documents allow. If either write has a follow-up, "delivered" is not
ended with ErrEarlierNotSent, and applies first.

**Cause**, by the lines of 1.0.0. client/methods.go:54-56. `WriteThenAsync` never sets `r.call.Chained`; only `SaveAndWriteAsync` does (line 40). So session/lifecycle.go:87 leaves it out of `unsent`.

**Fix.** None has been tried yet.

**Test.** `test/known/follow-up-write-overtaken`, which is expected to fail.
