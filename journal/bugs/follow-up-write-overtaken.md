# follow-up-write-overtaken

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** WriteThenAsync says that it follows the rules of WriteAsync, but is left out of the chain of unsent writes to a key.
A device is offline. One goroutine issues "loaded", with a deadline, and then "delivered". The deadline passes, and
the callback issues "loaded" again, as the documents allow. If either write has a follow-up, "delivered" is not
ended with ErrEarlierNotSent, and applies first.

**Cause.** Only `WriteAsync` put its write in the chain of those that end together.

**Fix.** Every write that ends unsent ends the later ones to its key, a blocking one too.

**Cost.** A blocking write can now end in `ErrEarlierNotSent`.

**Test.** `TestEveryKindOfWriteEndsWithAnEarlierOneThatWasNotSent` in `client`.
