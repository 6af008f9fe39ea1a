# cold-start-on-fast-clocks

**State.** Fixed, also for [clocks that are never mended](fast-clocks-never-mended.md).

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** All nodes are killed, and start again seconds later with two wall clocks of three a day fast. A record with 12 hours
to live is erased, and an id that is seconds old gets EXPIRED. Mending the clocks and restarting brings neither back.

**Cause**, by the lines of 1.0.0. A cluster that starts takes its time from most wall clocks, and a disk can't tell a long outage from a fast clock. Records and outcomes are then dropped on that word alone.

**Fix.** Only [time that surely passed](../time.md) erases a record or drops an outcome, and an outage is no such time.

**Cost.** The id still gets `EXPIRED`, though with its original result, as the window must count a true outage and nothing tells the two apart. 1.1.0 answered `UNKNOWN` for up to 10 minutes after every outage instead.

**Test.** `TestNoStartOnWrongClocksCostsARecordItsLife` in `internal/verify/sim`, and the seeds.
