# drained-node-loses-a-needed-seat

**State.** Fixed.

**Found by** an independent test of the fix of [all-clear-on-two-seats](all-clear-on-two-seats.md), which left this gap. 1.0.0 gives the seat up at once.

**How it showed.** Of four nodes one was down, and another was draining and kept its seat in the catalog. After a pause of 7 s or a restart it had lost that, and did not get it back.
The catalog stayed on two members, and `status` was degraded. Nothing was lost.

**Cause.** A draining node loses its seat if it misses one survey, so that a dead one can be removed. No draining node was ever given a seat. So a rebuild in that state grew only to two members as well.
The balancer also counted seats and not votes, so a drained member went if its successor died before it voted.

**Fix.** A seat that is needed, and that no other node can take, goes to a draining node that answers. A live member goes only if enough others vote (`balancer/seats.go`).

**Cost.** The catalog is still a member short from the missed survey until the node votes again. A node whose drain had ended may be given a seat, as after a rebuild with another node down, and its removal then waits for a successor.

**Test.** `TestDrainingNodeTakesASeatThatNoOtherCan` and `TestDrainingMemberKeepsItsSeatIfItsSuccessorDiesBeforeItVotes` in `internal/control/balancer`.
