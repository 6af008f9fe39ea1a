# accepted-loss-goes-unlisted

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** `changes --accept-loss` went past a loss and never named the shards, if the answer to that page's COMMIT was lost, or its printing failed.

**Cause.** The verb named them only after a put that succeeded. One that fails may have saved the cursor too.

**Fix.** It names them before the put, for every destination. After a failure they may be named twice.

**Test.** `TestALossIsToldThoughItsPageFailsAfterTheCursorIsSaved`.
