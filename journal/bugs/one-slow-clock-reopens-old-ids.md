# one-slow-clock-reopens-old-ids

**State.** Fixed in part. Version 1.4.0 has the same line of code.

**Found by** an independent test of the core, with the recorder.

**How it showed.** Two of three nodes were paused for 30 s, with a window of 15 s. Meanwhile the third's wall clock was an hour slow for one second. Afterwards, on right clocks, ids that were 34 s old still applied. None applied twice.

**Cause.** When a wall clock steps back, a node lowers its guess of the time, but not below the last time that it told. During an outage that time is from the outage's start, so the guess lost the whole outage.
The first vote then took that guess, and the later correction counted as a jump, which ages no id.

**Fix.** The bound is the last time that the node told, plus its uptime since (`Clock.Tick`). Uptime leaves out every pause and leap of the monotonic clock.

**Cost.** None.

**What is left.** An independent test of the fix had the same result if the third node had also restarted or been paused during the outage. It then has no uptime to go by, and its clock's step looks like the mending of a fast clock.
No fix was tried for that. With the default window, both the outage and the step must pass about two minutes.

**Test.** `TestAClockThatIsBrieflySlowInAnOutageSetsNoTimeBack` in `internal/engine/clock` finds the time 39 s late without the fix. `test/known/one-slow-clock-reopens-old-ids` shows what is left, and is expected to fail.
