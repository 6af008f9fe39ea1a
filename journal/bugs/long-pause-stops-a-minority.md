# long-pause-stops-a-minority

**State.** Open. 1.0.0 went on, and took any leap for the truth.

**Found by** the fix of [a shorter pause](paused-pair-never-serves-again.md), of which this is what is left.

**How it showed.** Over half of the nodes are down. The others hold a shard's majority, and are all paused together, for more than a thirtieth of the window in sum. They answer `NOT_SERVING` until a majority of nodes is back. No answer is wrong.

**Cause.** They see the same as a cut-off minority whose clocks have leapt (`mayGoOn` in `engine/clock`).

**Fix.** Going on was tried, and kept as far as the window's grace covers it, in clusters of any size. Beyond that, a leap would stay in the shard's log and shut out ids that are in their window, and from half a window on all nodes would follow it.
To take a client's id for a witness was tried and undone, as it [let a leap in](look-ups-let-a-leap-in.md). To leave the pause out of the time has not been tried: with right clocks, it would serve records past their deadlines.

**Test.** `test/known/long-pause-stops-a-minority` is expected to fail.
