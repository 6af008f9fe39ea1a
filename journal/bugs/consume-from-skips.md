# consume-from-skips

**State.** Open.

**Found by** an independent test of the protocols, after 1.0.0.

**How it showed.** Consumer.Next "fails with ErrLostPlace rather than skip an event, or go on in another history". A consumer from
ConsumeFrom that has caught up gets no cursor until its first wait of 2 s ends. If the history is deleted or expires in
that wait, the owner, which had seen the old history for this very read, serves it afresh, and gives it a cursor
of no history, at the old position. The first ten events of the next history, however much later, are then skipped.

**Cause**, by the lines of 1.0.0. a read with cursor=new that has to wait is given no cursor until its wait ends (internal/engine/owner/history.go:41-42). When the history changes, `wake` (readers.go:92-99) sees the other incarnation, but submits the same request again, whose start has Incarnation 0, so history.go:21 passes. It ends with the cursor {0, lineage, 11}, which fits any later history.

**Fix.** None has been tried yet.

**Test.** `test/known/consume-from-skips`, which is expected to fail.
