# lone-witness-ages-an-id-later

**State.** Fixed, in format 4. 1.0.0 has it too.

**Found by** an independent test of the fixes for clocks.

**How it showed.** As [lone-witness-ages-an-id](lone-witness-ages-an-id.md), but the two ran on for longer than the jump before all three were stopped. After their start a retry got `EXPIRED`, 77 s into a window of 90.

**Cause.** That fix counted a jump if it ended after what the node had witnessed. This holds for the jump's length, while ids need it for a window.
It also counted a jump however old, if the node had stopped just after it.

**Fix.** A start of all counts a jump that most have made until some node has witnessed a window since its end (`recallSkips` in `clock/skip.go`). By then every id from before it has had its window.
It counts no more of it than the node had in its gap, which is what that node spared ids for. A node that is without the time tells its peers of that length.

**Cost.** Outcomes may be kept longer by the jump once more, as after any start of all within a window of it.

**Test.** `TestALoneWitnessAgesNoIdLongAfterTheJump` in `internal/verify/sim`.
