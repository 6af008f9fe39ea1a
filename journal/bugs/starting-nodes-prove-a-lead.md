# starting-nodes-prove-a-lead

**State.** Fixed.

**Found by** the simulator, in seed 20369. It was not tried on separate processes.

**How it showed.** Two clocks of five had leapt by a second, and a third node started and heard only one of those. The time stayed 1.4 s ahead, and a record was erased 1.8 s before its `expiresAt`.
One wrong clock is enough: a node of five runs alone for 40 s, a tenth fast, and two start that hear it but not each other. A record was then erased 4.4 s early.

**Cause.** A node that hears no majority takes a peer's time after 4 s, whatever its own wall clock shows (`takeFromFew` in `clock/start.go`). It took the peer's lead too, but its readings then counted towards the majority that ends a lead.

**Fix.** A node that hears no majority does not take a time that is ahead of its own wall clock by over half a second, if the peer's lead may account for that. It waits until it hears most.
To go by its own clock instead also mends the seed. That was not kept: the clock may be slow, and ids and deadlines that were made from it would age once most are heard.

**Cost.** In a cluster of four or more, a node that starts or wakes while it hears no majority answers `NOT_SERVING` until it does, if its clock and its peer's time differ in that way. That takes a wrong clock, or a cluster time that is still ahead after one.

**Test.** `TestStartingNodesProveNoLeadThatTheirClocksDeny` in `internal/verify/sim`.
