# brief-fast-clocks-end-all-tokens

**State.** Fixed.

**Found by** an independent test of the fixes of access.

**How it showed.** Two nodes of three booted on clocks that were 40 days fast, and those were mended within seconds. Every token of the default 30 days had ended for good, the operators' too.

**Cause.** An attempt at [token-returns-after-a-long-outage](token-returns-after-a-long-outage.md) logged at once the gap between the mark and the clocks, and kept the older tokens that end in it ended.

**Fix.** We undid the gaps, with `token issue --ahead`.

**Cost.** That bug is back.

**Test.** `TestFastClocksThatAreMendedEndNoToken` in `internal/verify/sim` checks only the mark, and so missed this. [The script that showed it](../runs/brief-fast-clocks-end-all-tokens) uses real tokens and processes: run it on the next attempt.
