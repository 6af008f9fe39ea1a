# repeated-jump-puts-off-a-deadline

**State.** Fixed. No release has it.

**Found by** the simulator, in seed 1000000000000101668.

**How it showed.** A write was decided on a record that was past its deadline. Nothing was lost.

**Cause.** One node of three ended [a tie](../wrong-clocks.md), and jumped by 7 s. The others had yet to, so it went back to their time, and jumped again in the same round. That went on for 2 s, and each time the jump was dated anew.
A deadline that the node set meanwhile, from the right time, so counted as from before the jump, and was put off by it.

**Fix.** A node that has made the jump does not go back to peers that are still tied, while most wall clocks bear it out (`leadsOutOfTie` in `clock/start.go`). [A node that is overruled for longer](overruled-jump-ages-an-id.md) is another matter.

**Test.** `TestTheJumpThatEndsATieIsMadeOnce` in `internal/engine/clock`.
