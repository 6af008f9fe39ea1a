# writes-wait-for-the-fastest-clock

**State.** Fixed.

**Found by** [a run on 120 machines](../runs/fleet-1.2.md).

**How it showed.** At one load, the median wait rose from 19 to 29 ms within ten minutes. Some nodes with time to spare answered a third of their writes after more than 25 ms.

**Cause.** Each node told its own wall clock, and those drifted apart. An id bears the latest time that its client was told, and its write waits until the owner has reached that.

**Fix.** Once their clocks are seen to differ, [all nodes aim at the middle one](../clocks-abreast.md). Up to nine nodes need not, as their times differ by one round trip at most.

**Cost.** While clocks differ, links that are slow in one direction can put the time off by half of that delay, up to half a second.

**Test.** `TestManyNodesTellOneTimeThoughTheirWallClocksDiffer` in `internal/engine/clock`.
