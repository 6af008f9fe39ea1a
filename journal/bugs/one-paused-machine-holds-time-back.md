# one-paused-machine-holds-time-back

**State.** Fixed. 1.0.0 has it.

**Found by** an independent test of the fixes for jumps.

**How it showed.** Two nodes of three were down, and the third's machine was paused for 30 s, with its clocks. It went on, and the others started on right clocks.
In 3 tries of 10 all then kept its time, 30 s behind, and served records past their deadlines.

**Cause.** The first node to jump to the wall clocks was overruled by the other two, and took the paused one's time, which was in no tie. The two then looked like a majority that had run all along, so the third gave up its tie, and nobody jumped.

**Fix.** A node that is taken back is in a tie if it was, or if any peer is (`keepWithMost` in `clock/clock.go`). A majority that is in none still ends it at once.

**Cost.** None known. The jump [may put off older deadlines](one-paused-machine-puts-off-all-deadlines.md), as it could before.

**Test.** `TestANodeThatIsTakenBackEndsNoTie` in `internal/engine/clock`.
