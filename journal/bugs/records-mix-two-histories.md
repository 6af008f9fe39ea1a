# records-mix-two-histories

**State.** Fixed before any release had it.

**Found by** [an independent test](../runs/batches-under-faults.md), by reading the code and then in every run of its recorder that sent batches.

**How it showed.** Each write set a state, deleted a history and appended one event with the state's text. Of 400 calls of `POST /v1/records` with `"last":1`, 168 gave the state of one write
with the event of a later one. No record was ever so. If the history is deleted or expires and is not yet as long again, the record comes with its length and too few events, or none. No fault is needed.

**Cause.** `server/records.go` read the record, and then each history by position, up to the length that the record showed. A position names one event only within an incarnation
of its history, and a record does not show that.

**Fix.** The owner serves a record and its pages as one read, which begins again if a history is replaced meanwhile (`owner/history_all.go`). So a record's pages now share the room of one.
The port alone can't do it cheaply. To read the record again and compare misses a history that has come back to the same length, and starves on a busy record. To take a cursor of each history before the record,
and the page by that cursor after it, is right, but takes four reads in a row, and a log entry for each history that has never had a cursor.

**Test.** `TestARecordComesWithItsOwnEventsWhileItsHistoryIsReplaced`.
