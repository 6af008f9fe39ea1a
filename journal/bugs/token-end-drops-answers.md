# token-end-drops-answers

**State.** Fixed.

**Found by** an independent test of the clients, as a lead.

**How it showed.** A Go client's token expired under load, and `RenewToken` failed. 65 writes of four such clients ended as unknown, though they had applied and their nodes had answered.
In an outbox, such a write ends as `EXPIRED` if the next token comes later than `--keep-outcomes`.

**Cause.** After its notice of `UNAUTHENTICATED`, a node answers what is open. A client with `RenewToken` closed the connection at the notice, to ask again under the next token.

**Fix.** Such a connection takes no more calls, so no write gets an id that could only age. It is closed once no write or cancel is out on it.

**Cost.** At a token's end, calls wait for the open writes: for a commit as a rule, and for 4 s if one's shard has no owner.

**Test.** `TestTheEndOfATokenDropsNoOutcome` and `TestAConnectionThatGoesSilentAtATokensEndIsLeft` in `client`.
