# one-doubted-record-stops-a-hub

**State.** Fixed.

**Found by** an independent test of the core.

**How it showed.** One record's deadline passed while all nodes were down. A Go client wrote to it, and went on with other parcels. Once 256 writes waited behind that one, it sent nothing to any shard, for up to 10 minutes.

**Cause.** Only `NO_OWNER` put a lane on [the bench](dead-shard-fills-go-client.md). The write that got `RESTORING`, and those behind it, kept their places.

**Fix.** `RESTORING` and `QUEUE_FULL` do so too (`client/session/retry.go`). Their resends keep their backoff, and still come out of the budget.

**Cost.** Such writes count towards `MaxQueued`, so without deadlines 4,352 of them fill the queue, and new calls get `ErrQueueFull`. More of them are tried, so more end as unknown at their deadlines, and fewer as not sent.

**Test.** `TestCallsWhoseRefusalsLastLeavePlacesForOthers` in `client`.
