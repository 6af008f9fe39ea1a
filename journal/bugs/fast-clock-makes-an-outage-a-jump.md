# fast-clock-makes-an-outage-a-jump

**State.** Fixed for ids by [the new design of time](../time.md). Records are [late by any outage](one-fast-clock-revives-old-ids.md).

**Found by** the simulator, in seeds 6930 and 15686, and later in 41666, 51119 and 67367.

**How it showed.** In 6930 a lone node's wall clock is an hour fast. It is paused for 20 s, the clock is mended meanwhile, and its first sync after the pause fails. It starts again, and puts off all deadlines by 21 s.
In 15686 two clocks of five have leapt ahead by 2 s or more. All nodes crash while one is unheard, and after their start an id gets its outcome at 1.7 windows.
41666 and 51119 are like that, with one clock of three. In the first, a node notes it as it starts, just before it hears the third node. In the second, two starts add up, and an id gets its outcome at two windows.
In 67367 one node of three is paused. Another wakes with a wall clock that is a day fast, and distrusts the third's time, as that has had a pause too. So it goes by the wall clocks, as in a start of all, and counts its own absence of 8.8 s as a jump.
The third node, which kept the right time, takes its word. That is the cost of [the fix for a restarted witness](restarted-witness-tells-no-jump.md), without which the seed passes.

**Cause.** All are what is left of [one-fast-clock-revives-old-ids](one-fast-clock-revives-old-ids.md): the last note on disk says that the time may be behind, so the start counts all since that note as a jump (`recallSkips` in `clock/skip.go`).
The checkers excuse that in general, but not here. In 6930 they count the outage from the node's last round, which never reached its disk. In 67367 they excuse the node that woke, but not the one that learns from it. In the others they take a leap for no step of the wall clock.

**Tried.** Nothing. The nodes can't tell these from a time that was behind, and the checkers were not loosened for five seeds in 70,000.

**Now.** Only an owner that runs through a step takes it for a jump. The five seeds play otherwise now, and prove nothing.

**Test.** `TestOneFastClockMakesNoOutageAJump` in `internal/verify/sim`. `TestClockSeeds` has such outages, and holds each entry to true time.
