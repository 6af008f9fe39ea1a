# new-record-waits-for-old-outage

**State.** Fixed. It came with the wait after an outage, and is not in 1.0.0.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** All nodes are down for 160 s, with right clocks. A record is then written with 2 s to live. At its deadline it answered `UNKNOWN` for 18 s, and so held up follow-ups to other records.

**Cause.** The gap was taken off every deadline, also off one whose whole life came after it.

**Fix.** A head says when its deadline was set, and waits only for a gap that ends later. The first fix had the owner remember that, which did not outlast a change of owner, or 4,096 records.
A second start of all [does not repeat a wait that was over](outage-doubted-again.md).

A node keeps one gap, so a second outage during the wait is merged with the first. But no more of that gap can be after a deadline was set, or an id stamped, than the time from then to the latest start.
So only that time is doubted, and for an eighth of its length. It counts the nodes' run between the outages too, which adds up to 75 s. To keep a list of gaps on each disk, and reconcile the lists at a start, would save that.

**Cost.** In format 4, a record with a deadline is 4 bytes longer, in the store and in each write's entry. During the wait, the patrol reads the head of each record that comes due, several times.

**Test.** `TestADeadlineSetAfterAnOutageDoesNotWaitForIt` and `TestADeadlineSetBetweenTwoOutagesDoesNotWaitForTheFirst` in `internal/verify/sim`, and `TestAHeadKeepsWhenItsDeadlineWasSet` in `internal/model/record`.
