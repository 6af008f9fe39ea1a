# fast-client-waits-while-a-node-is-down

**State.** Fixed. No release had it.

**Found by** an independent test of the fixes of time.

**How it showed.** One idle node of ten was down. Each write without a lineage, from a clock that was 15 s fast, took 15 s, and got `TIMED_OUT` three times.

**Cause.** To [keep a client's order after a leap](cut-after-a-leap-without-a-lineage.md), such a write waited for any `seq` that a leap could have given: 4 s ahead, or 16 s among over nine nodes.

**Fix.** That is undone: it waits for 2 s at most.

**Cost.** The older bug was open again, until backups learnt to see a leap.

**Test.** `TestAFastClientWaitsNoLongerAmongManyNodes` in `internal/verify/sim`.
