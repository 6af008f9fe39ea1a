# go-cancel-forgets-outcome

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** `Cancel` of an id that was older than the window gave `ErrExpired`, though the cluster still knew its outcome.

**Cause.** The Go library looked an expired id up after a write or a retry, but not after a cancel.

**Fix.** It does after a cancel too, and the outbox's own way round is gone.

**Cost.** None.

**Test.** `TestACancelAfterTheWindowLooksTheOutcomeUp` in `client`.
