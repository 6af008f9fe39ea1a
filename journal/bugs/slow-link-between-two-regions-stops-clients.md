# slow-link-between-two-regions-stops-clients

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes of time.

**How it showed.** Two regions had two nodes each, and the link between them queued for 6 s. All four refused `/v1/time`, so no client could start. With the link cut, the owner's region served.

**Cause.** Late rows count for the whole lease, and the vote of four needs three. So each node's time lagged, and it [told clients none](cut-off-node-tells-an-old-time.md).

**Fix.** If the rows of half of the nodes are within the patience, the least of those bears a node's guess out too (`freshReached` in `clock/table.go`). That is their vote after a cut, so a minority of wrong clocks gains nothing by it.

**Cost.** One more pass over the rows for each bound of a vote. The floor, and so the mark of tokens, still lags by the queue.

**Test.** `TestBothHalvesTellTheTimeBesideASlowLink` in `internal/engine/clock`.
