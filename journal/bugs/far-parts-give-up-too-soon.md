# far-parts-give-up-too-soon

**State.** Fixed.

**Found by** an independent test of the store, after 1.4.0.

**How it showed.** Between three sound nodes at 200 ms of round trip, four clients that wrote to the same four records waited 13 to 33 s.

**Cause.** The oldest write needed four round trips or more to take a lock from a younger one. The timer ended its attempt first, and refused its waiting prepares.

**Fix.** No timer ends an attempt or a wait, and a younger write gives up only the lock that is needed: see [the rules that replaced the timer](../locks-by-evidence.md). The longest wait was then 4.9 s.

**Cost.** None that we know of.

**Test.** `TestWritesWithPartsMakeProgress` in the simulator.
