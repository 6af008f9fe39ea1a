# cut-after-a-small-leap

**State.** Fixed for the Go library, for any client that keeps the rule for `seq`, and for a leap of one machine. Open for the Java, Python and TypeScript libraries, if a cut-off few leap by over 5 s.

**Found by** an independent test of [the fix for the order in a cut](cut-is-of-no-moment.md).

**How it showed.** An owner's clocks leap by 1.8 s, or those of the last two nodes by 25 s, and the leap stays in a shard's time. A client writes to that shard and then to another. A restore has the second write without the first.

**Cause.** The client's order is carried by `now` and `seq`, and each link of that gave up at half a second or a second: the answer, the library, and the next owner's wait.

**Fix.** In `owner/early.go`:

- A new write waits until its shard's time is at most half a second ahead, so a leap reaches few clients.
- An outcome's `now` passes on a leap that is in the log.
- A write whose `seq` is ahead, by however much, waits until then, or until all nodes have been heard since it came and no log has a later time than its owner's. One silent node is made up for by 3 s.

The Go library keeps its seqs above any outcome's `now`, until the wait would be so long that it takes a new identity. The other three hold on to a time for up to 5 s.

**What is left.** Those three follow a step back of over 5 s, and a few that were paused together may have leapt by 33 s. They don't know the window, so to hold on for longer would make writes fail after an ordinary step back.
Nor does a write wait while its shard is further ahead than a leap can put it, as after a start on slow clocks that missed its log: that could take minutes.

The few can't prevent it themselves, as they see the same after a real pause. If they leave the pause out of their time, a write that follows one on the other side is logged before it.
If they wait it out before each answer, every write takes as long as the pause, until a majority is back.

**Cost.** After such a leap the shard takes no new write for up to 2.5 s, or 33 s by default if a cut-off few had gone on. Clients that were told of it wait as long on other shards.
A client whose own clock is fast waits for a heartbeat or so at each write, and for 3 s while a node is down. While two are unheard, as they usually are in a cluster of over nine, it waits for its `seq`, and gets `CLOCK_AHEAD` after 3.5 s.

**Test.** `TestALeapKeepsAClientsOrderInACut` and `TestAFastClientIsServed` in `internal/verify/sim`, and `owner/early_test.go`. `test/known/cut-after-a-small-leap` shows the rest, and is expected to fail.
It once could not set itself up. Its leap and its own pause were together within half a second of the most that a few go on after, so on a busy machine they rightly stopped. Its window is now longer.
