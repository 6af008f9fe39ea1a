# cold-start-on-fast-clocks

**State.** Open.

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** All nodes are killed, and start again seconds later with two wall clocks of three a day fast. A record with 12 hours
to live is erased, and an id that is seconds old gets EXPIRED. Mending the clocks and restarting brings neither back.

**Cause**, by the lines of 1.0.0. A cluster that starts takes its time from most wall clocks, and a disk can't tell a long outage from a fast clock. Records and outcomes are then dropped on that word alone.

**Fix.** None has been tried yet.

**Test.** `test/known/cold-start-on-fast-clocks`, which is expected to fail.
