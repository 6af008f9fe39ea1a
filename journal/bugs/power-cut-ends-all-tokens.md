# power-cut-ends-all-tokens

**State.** Fixed.

**Found by** an independent test of the fixes of access.

**How it showed.** Seven nodes started on fast clocks, which were mended one by one. After a later power cut of 10 minutes, on right clocks, every token that had been issued since had ended for good.

**Cause.** An attempt at [token-returns-after-a-long-outage](token-returns-after-a-long-outage.md) kept four gaps. Each value that the vote on wall clocks took filled one. The power cut's gap was then joined to the oldest, and so reached from the present to 130 days on.

**Fix.** We undid the gaps, with `token issue --ahead`.

**Cost.** That bug is back.

**Test.** None in CI, as the code is gone. [The script that showed it](../runs/power-cut-ends-all-tokens) passes.
