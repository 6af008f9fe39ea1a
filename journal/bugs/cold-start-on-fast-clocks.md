# cold-start-on-fast-clocks

**State.** Fixed, also for [clocks that are never mended](fast-clocks-never-mended.md). After a reboot of the owner's machine, a young id still gets `EXPIRED`.

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** All nodes are killed, and start again seconds later with two wall clocks of three a day fast. A record with 12 hours
to live is erased, and an id that is seconds old gets EXPIRED. Mending the clocks and restarting brings neither back.

**Cause**, by the lines of 1.0.0. A cluster that starts takes its time from most wall clocks, and a disk can't tell a long outage from a fast clock. Records and outcomes are then dropped on that word alone.

**Fix.** Only [time that surely passed](../time.md) erases a record or drops an outcome, and an outage is no such time.

**The young id** at first still got `EXPIRED`, though with its original result, as the window must count a true outage. We had said that nothing tells the two apart. But a machine that has stayed up does: its boot clock has measured the outage.
From format 10 on, a node's note of the time also says how cluster time stood to the boot clock, and which run wrote it. The next process believes that only if the machine's memory names the same run.
If its first time is over a lease beyond what the boot clock allows, it takes the difference for a jump, which [the horizon leaves out](jump-between-owners-expires-a-young-id.md) (`clock/jumps.go`).

A wrong guess: we first meant to use the time for which the process was stopped, which the machine's memory already has. But that counts from when a run last took part, and not from when it last had the time. A node that had run alone through an outage would have taken that for a jump.

**What is left** is a new owner whose machine has rebooted, or whose last run never had the time. When all have rebooted, no fix is possible:

- In both histories a write applies at noon on Monday, and all machines lose power a second later. They boot on clocks that show noon on Tuesday, and a copy of that write arrives.
- In the first it is Tuesday, and the copy must get `EXPIRED`. In the second the clocks are a day fast, and the copy is in its window.

The disks, all clocks and the request are the same. To give the result in both would let a write that never arrived apply a day late, on right clocks. So both get `EXPIRED`, with the result in `original`. 1.1.0 answered `UNKNOWN` for up to 10 minutes after every outage instead.

**Cost.** A note of the time, which a node logs once a second, has about 18 bytes more. A pause of all machines that their boot clocks miss now lengthens the window across a restart too, as it did [without one](all-suspended-then-restarted.md).

**Test.** `TestNoStartOnWrongClocksCostsARecordItsLife`, `TestAStartOnFastClocksAgesNoIdIfTheMachinesStayedUp` and `TestNoOutagePassesForAJump` in `internal/verify/sim`, and the seeds. `test/known/cold-start-on-fast-clocks` reboots the machines, and is expected to fail.
