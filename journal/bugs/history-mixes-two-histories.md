# history-mixes-two-histories

**State.** Fixed.

**Found by** an independent test of the clients, after the first fixes to 1.0.0.

**How it showed.** `waybill history` printed 1,000 events of a history that was deleted meanwhile, then 500 of its successor, and exited with 0.

**Cause.** The verb went from page to page by position.

**Fix.** A history of several pages is read with a cursor, and the verb fails if it has ended meanwhile.

**Cost.** The first page of a long history is read twice.

**Test.** `truth.txtar` in `cmd/waybill`.
