# cold-start-on-fast-clocks

**State.** Fixed, also for [clocks that are never mended](fast-clocks-never-mended.md).

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** All nodes are killed, and start again seconds later with two wall clocks of three a day fast. A record with 12 hours
to live is erased, and an id that is seconds old gets EXPIRED. Mending the clocks and restarting brings neither back.

**Cause**, by the lines of 1.0.0. A cluster that starts takes its time from most wall clocks, and a disk can't tell a long outage from a fast clock. Records and outcomes are then dropped on that word alone.

**Fix.** Nodes log the time each second. What lies between that and the wall clocks drops no outcome for a window. It expires no id and erases no record for an eighth of its length, up to 10 minutes, and after that only as far as most wall clocks still insist. [The design](../wrong-clocks.md) has the rest.

**Cost.** After every outage of all nodes, ids and records that may have expired answer `UNKNOWN` for that wait. It needs format 4.

**Test.** `TestStartOnFastClocksDestroysNothing` and `TestOrdinaryOutageEndsByItself` in `internal/verify/sim`, and the seeds, whose check no longer excuses the jump.
