# overruled-jump-ages-an-id

**State.** Fixed by [the new design of time](../time.md).

**Found by** the simulator, in seed 5005922.

**How it showed.** An id got `EXPIRED` after 1.8 s of a window of 2 s.

**Cause.** The only running node of three was suspended for 1.1 s, which its monotonic clock left out. As the others started, the time jumped to the wall clocks. But one of them was overruled by readings from before
that jump, went back, and was left alone. It stamped the id, and made the jump again 1.7 s later, by following a peer (`keepWithMost` in `engine/clock/clock.go`).
It took that peer's account of the jump, by which ids are spared for a window from the first time. So the id aged by 1.1 s. With the default window, it would take a lag of over a minute.

**Tried.** A node that follows a peer forward dated the jump and the gap anew. The seed then passes, and so did 3,000 others. It was not kept: it spares the id only while that node owns its shard,
and a node whose clock keeps falling behind could renew the wait of all ids.

Since [a node that is taken back stays in its tie](one-paused-machine-holds-time-back.md), the seed plays otherwise, and passes. The cause is still there, and needs no suspension.
A node is cut off in a tie, which one slow clock has caused, and the others jump without it. It goes on telling the old time. An id that is stamped with that loses as much of its window as the jump came before it, up to the lag.

**Now.** A node that is cut off tells no time, so no id is stamped with its old one.

**Test.** `TestAJumpThatIsMissedAgesNoId` in `internal/verify/sim`.
