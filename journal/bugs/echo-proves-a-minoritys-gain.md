# echo-proves-a-minoritys-gain

**State.** Fixed.

**Found by** following a lead from [look-ups-let-a-leap-in](look-ups-let-a-leap-in.md). It was shown on the clock's code alone. One run on real processes, which looked 17 s after the return, did not show it.

**How it showed.** Two nodes of five run alone on clocks that gain a tenth, until their shard is half a window ahead: 83 minutes by default. The others return, and jump to the time in its log, as over a gap. The two then count all of that time as passed, and would erase records early.
A leap of up to a thirtieth of the window is not proven so: nobody jumps to it, and the two go back.

**Cause.** `prove` in `engine/clock` took the time that a majority had reached, although they had only jumped to it.

**Fix.** A node whose lead is borne out while a peer has jumped since its last proof makes that lead a gap, as it is for the peer.

**Cost.** If a tie ends with a jump to the right time of a node that was long without a majority, that node too waits as after an outage, for an eighth of its lead.

**Test.** `TestNodesThatReturnProveNoGainOfAFew` in `internal/engine/clock`.
