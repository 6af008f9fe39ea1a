# all-clear-on-two-seats

**State.** Fixed.

**Found by** an independent test, after 1.0.0. Its script was lost, and the bug was found again from its name.

**How it showed.** In three ways, each with two members of the catalog voting, so that the next lost disk would have cost it its majority:

1. A dead node with a seat was removed, and `status` was healthy before another had filled that seat.
2. A dead node had a seat but no replica, and every shard was `settled`.
3. A node was drained while the only one that could take its seat was down. It gave the seat up all the same, and the catalog stayed on two.

**Cause.** The all-clear went by the seats that the map had, however few, and by the word of nodes that knew that they were filling one. A silent node says nothing, and `status` took a new seat on a young node for a member that is starting.
The balancer wanted only as many seats as it had candidates.

**Fix.** The survey counts the seats (`survey/safe.go`). There must be as many as a shard has replicas, up to 3 or 5, and each one's node must answer and have a member that has voted.
`settled`, `status`, the console and `waybill_catalog_seats` go by that. A live node gives up no seat that is needed.

**Cost.** `status` is degraded for some seconds after a rebuild or a removal. While a node with a seat is down, no shard is `settled`, and set-aside data is kept unless the disk is filling.
A drain waits until some node can take the seat. A node of 1.0.0 that answers is believed to vote.

**Test.** `TestNoAllClearWhileTheCatalogIsShortOfAVote` in `internal/control/admin`, `TestDrainingMemberKeepsItsSeatWhileItHasNoSuccessor` in `internal/control/balancer`,
and `TestNewSeatIsWaitedForUntilItsMemberVotes` in `internal/control/catalog`. `TestAllClearWaitsForEverySeat` in `test` sees that the nodes use all this.
