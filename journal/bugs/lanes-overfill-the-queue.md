# lanes-overfill-the-queue

**State.** Fixed.

**Found by** the simulator's `TestHardScenariosKeepTheLimitsThatAlwaysHold`, in seed 873.

**How it showed.** When a node with a stalled disk gave its shards away in an overload, the work that waited at another passed a tenth of its memory, by under 1%.

**Cause.** Each of a round's lanes counted only the calls that it had added to admission's queue. So when thousands came in one round, each lane could take all the room that was left.

**Fix.** The lanes share that count (`admission/allowance.go`).
We first left more room for packets, which changed nothing. To give each lane a part of the room would refuse a burst for one shard while most of the queue is empty.

**Cost.** One atomic addition for each call that has to wait. Which call is refused at a full queue now depends on the order in which the lanes run.

**Test.** `TestARoundsGoroutinesShareTheRoomToWait` in `admission`, and that seed.
