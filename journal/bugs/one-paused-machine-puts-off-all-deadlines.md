# one-paused-machine-puts-off-all-deadlines

**State.** No bug under [the new design of time](../time.md).

**Found by** an independent test of the fixes for jumps. [That for slightly slow clocks](slightly-slow-clocks-erase-records.md) caused it.

**How it showed.** Two nodes of three were down, and the third's machine was paused for 30 s, with its clocks. After the jump that put the time right, a record from before the pause outlasted its `expiresAt` by 30 s. Only one clock was ever wrong.

**Cause.** Once most wall clocks are over 3 s ahead of the time, the lag is undated (`weighSkip` in `clock/skip.go`). The paused node notes that as it hears the others, and they may take its account with its time.

**Tried.** The [time no longer stays behind](one-paused-machine-holds-time-back.md) until a restart of all, which made it certain. It is now a race, which needs the paused node to hear both of the others before they jump, as when they start and fail in turn.
To date the lag from the pause was not built. The paused node sees what it would if all clocks had been slow, and the other two were mended while they were down. A mistake there erases records early.

**Now.** No half of the nodes ran meanwhile, so deadlines are [late by that outage](one-fast-clock-revives-old-ids.md), and by no more.

**Test.** `TestOnePausedMachinePutsOffNoMoreThanTheOutage` in `internal/verify/sim`.
