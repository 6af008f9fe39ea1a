# absent-node-misses-a-jump

**State.** Fixed, in format 4, if the node then hears most of the others.

**Found by** looking for [the forgotten jump](second-jump-forgets-the-first.md) elsewhere, and shown on real processes.

**How it showed.** One node of three was paused. The others had an outage of 50 s, and started with one clock slow. A record got 70 s to live. The clock was mended, and the time jumped. The third node went on, took the shard back, and erased the record after 15 s.

**Cause.** A node learnt of a jump only by making it, or by taking a peer's time. This one's time was right all along.

**Fix.** A node takes the skip and the gap of its peers, if a majority has its time and tells of a later jump than it knows (`learnSkip` in `clock/skip.go`). One node's word is not enough, or one wrong clock could put off deadlines everywhere.

**Left.** If so many of those that jumped are down by its return that the rest are no majority, it does not learn of the jump until they are back. It may erase early meanwhile.

**Test.** `TestANodeLearnsOfAJumpThatMostMadeWithoutIt` in `internal/engine/clock`. The simulator's checker now lets a node allow for jumps that most machines have made.
