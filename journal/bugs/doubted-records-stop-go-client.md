# doubted-records-stop-go-client

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** The time to live of 300 records ended in an outage of 200 s. A Go client read them, without deadlines. Its write to another record was then not sent until the doubt had ended.

**Cause.** Reads that got `RESTORING` kept their places, as [writes did](one-doubted-record-stops-a-hub.md).

**Fix.** They go on the bench. There may then be thousands, and a write that was refused once would wait behind them all for the budget. So they have a line of their own for it, which gets every other resend (`client/session/sideline.go`).

**Cost.** The budget is as it was, 16 resends a second by default. So beside 1,000 such reads, a call that got `RESTORING` or `QUEUE_FULL` is tried once a minute, unless other calls' answers earn more.

**Test.** `TestReadsOfADoubtedRecordLeavePlacesAndResendsForOthers` in `client`.
