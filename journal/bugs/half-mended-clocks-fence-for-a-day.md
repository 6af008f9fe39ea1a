# half-mended-clocks-fence-for-a-day

**State.** Fixed. It came with the first fix of [recovery-on-mended-clocks](recovery-on-mended-clocks.md), and was never released.

**Found by** an independent test of that fix.

**How it showed.** Most wall clocks step back a day, and are mended in two steps. A later recovery closes its shards for a day.

**Cause.** The first step counted as an absence, so the old error was added to the new time, and nothing ever took it off.

**Fix.** That allowance ends once the node has met the owners of all its shards. One of over 5 minutes is never logged without the operator's word.

**Cost.** None.

**Test.** `TestSlowClocksThatWereMendedDoNotPutAFenceAhead` in `internal/engine/clock`, and `TestClocksThatWentBackUnseenFenceNothing` in `internal/verify/sim`.
