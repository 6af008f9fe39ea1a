# expiry-of-many-histories

**State.** Fixed.

**Found by** an independent test of the core. It came after 1.0.0, with the notes of the ends of histories.

**How it showed.** 350,000 records of 60 histories each reached their deadline together. With no fault, other writes then waited for over 25 s.

**Cause.** An erasure logs a note for each history. The patrol went by pages of records, whatever they cost, and rested only when the store was so far behind that the node refused clients too. So it took all the room that each checkpoint freed.

**Fix.** It rests once a checkpoint is due, which leaves two thirds of the store's buffers to clients. It asks that, and whether the lane has room, before each erasure, and keeps the rest of its page for the next tick (`owner/expiry.go`).

**Cost.** Records that nobody asks for are erased later, when many expire at once. A read or a write that meets one still erases it at once.

**Test.** `TestPatrolLeavesTheStoresSpareRoomToClients` and `TestPatrolStopsWithinAPageForLackOfRoom` in `internal/engine/owner`.
