# laggard-ends-second-copy

**State.** Fixed.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** n3 is paused while n1 and n2 acknowledge 60 MB and one last write, and wakes behind a link of 16 Mbit/s. A bit flips in n1's log,
so n1 sets its data aside, with that write whole in it, and its disk is filling. "A majority of each shard has all of its writes",
so n1 deletes the folder. But it counts n3, which answers and has almost nothing: the write is left on n2 alone.

**Cause.** That of [ready-while-far-behind](ready-while-far-behind.md): the survey counted a voter that answered, however far behind.

**Fix.** Only voters that [count](../all-clear.md) make the majority, and only once they have searched their stores for damage. As those may lack the last 2 s, a node deletes nothing in its first 2 s.

**Cost.** A disk that is filling keeps its old data for longer, and may fill.

**Test.** `TestDataSetAsideGoesEarlyOnlyIfItMustAndMay` in `internal/node`, and `TestLaggardDoesNotCount` in the simulator.
