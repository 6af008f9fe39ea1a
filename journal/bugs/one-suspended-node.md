# one-suspended-node

**State.** Fixed.

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** One node of three is down. A second is suspended for 30 s, during which its monotonic clock stands still; its wall
clock is right again when it wakes. The third, whose clocks were right all along, then drops its time for the sleeper's.
Cluster time steps back by 30 s under a running cluster, and a write that was stamped meanwhile is refused with
CLOCK_AHEAD for nearly as long as the sleep lasted, though every node is back and every wall clock is right.

**Cause**, by the lines of 1.0.0. internal/engine/clock/clock.go:157. The lower median of two is the sleeper's, and it is taken though both wall clocks heard, a majority, agree with n1.
Only `logged` bounds it (:175), and nothing was logged without a majority.

**Fix.** A wall clock that gains 2 s on the monotonic one makes its node find the time anew. In a tie, no node gives up time that has surely passed, or that most wall clocks bear out. [The design](../wrong-clocks.md) has the rest.

**Cost.** A step of the wall clock holds that node's calls for up to a heartbeat.

**Test.** `TestOneOfTwoIsSuspended` in `internal/verify/sim`.
