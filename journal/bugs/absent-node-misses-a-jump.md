# absent-node-misses-a-jump

**State.** Fixed.

**Found by** looking for [the forgotten jump](second-jump-forgets-the-first.md) elsewhere, and shown on real processes.

**How it showed.** One node of three was paused. The others had an outage of 50 s, and started with one clock slow. A record got 70 s to live. The clock was mended, and the time jumped. The third node went on, took the shard back, and erased the record after 15 s.

**Cause.** A node learnt of a jump only by making it, or by taking a peer's time. This one's time was right all along.

**Fix.** A node takes the skip and the gap of its peers, if a majority has its time and tells of a later jump than it knows (`learnSkip` in `clock/skip.go`). One node's word is not enough, or one wrong clock could put off deadlines everywhere.

That still erased the record if one of the two had stopped by then. So a node also tells whether it has heard most allow for its skip, and then its word alone is taken.
To allow for any one node's skip while others are unheard was tried first. That put off deadlines for a minority's jump, in 8 seeds of 20,000.

**Cost.** A byte more in a heartbeat that has doubts. A node that restarts [keeps that it has heard most](start-forgets-a-jump.md) if it takes the time of a peer that knows of no jump. It [does so too](restarted-witness-tells-no-jump.md) if it goes by the wall clocks.

**Test.** `TestANodeLearnsOfAJumpThatMostMadeWithoutIt` and `TestOneNodeTellsOfAJumpThatItHasHeardMostMake` in `internal/engine/clock`. The simulator's checker now lets a node allow for jumps that most machines have made.
