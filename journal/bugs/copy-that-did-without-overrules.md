# copy-that-did-without-overrules

**State.** Fixed. 1.1.0 has it.

**Found by** an independent test of 1.1.0.

**How it showed.** n2 and n3 are copied. The copies do without n1, and write. The real n1 and n2 acknowledge a write, and n2 stops. The copy of n3 comes back on its own machine. **A total of 4040 read 68.**

**Cause.** n1 had not run in the copy, and n3 had not run in the original, so each passed the other's mark. Together they were a majority, and the copy had the later term.

**Fix.** `do-without` only puts a question off. The disk notes whom it has skipped, and when that disk returns, its replicas ask all voters again. One of those has run in both histories, and shows the fork: see [the design](../ancestry.md).

**Cost.** An election when a skipped node returns.

**Test.** `TestCopyThatDidWithoutOverrulesNobody` and `TestCopyThatHadAnEmptyDiskOverrulesNobody` in `internal/verify/sim`, and the planted bugs `fork-skipped-node-heeded` and `fork-run-not-noted`.
