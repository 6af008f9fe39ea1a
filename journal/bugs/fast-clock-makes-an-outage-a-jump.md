# fast-clock-makes-an-outage-a-jump

**State.** Open. Records and ids outlive their time. Nothing is lost, or applied twice. No release has it.

**Found by** the simulator, in seeds 6930 and 15686.

**How it showed.** In 6930 a lone node's wall clock is an hour fast. It is paused for 20 s, the clock is mended meanwhile, and its first sync after the pause fails. It starts again, and puts off all deadlines by 21 s.
In 15686 two clocks of five have leapt ahead by 2 s or more. All nodes crash while one is unheard, and after their start an id gets its outcome at 1.7 windows.

**Cause.** Both are what is left of [one-fast-clock-revives-old-ids](one-fast-clock-revives-old-ids.md): the last note on disk says that the time may be behind, so the start counts all since that note as a jump (`recallSkips` in `clock/skip.go`).
The checkers excuse that in general, but not here. In the first they count the outage from the node's last round, which never reached its disk. In the second they take a leap for no step of the wall clock.

**Tried.** Nothing. The nodes can't tell these from a time that was behind, and the checkers were not loosened for two seeds in 20,000.

**Test.** `test/known/fast-clock-makes-an-outage-a-jump`, which is expected to fail.
