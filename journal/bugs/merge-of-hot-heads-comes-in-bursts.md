# merge-of-hot-heads-comes-in-bursts

**State.** Fixed. It came with [even merges](../even-merges.md), so no release had it.

**Found by** reading the p99 of each second at 400,000 standard writes a second. It was 45 to 55 ms for five seconds, and 80 to 125 ms for the next four, on all nodes together.
No answer was wrong.

**Cause.** A merge earns credit for the weight of its inputs, but it paid only for the heads that it wrote. Under the standard load a record has a head in several of the twelve checkpoints of the top cell.
So that merge had about three times the credit that it needed, and did nine seconds' work in three.

**Fix.** A merge also pays for each head that a newer one has replaced (`store/merge.go`). A merge of records that were written only once is paced as before.

**Test.** `TestAMergeOfOverwrittenHeadsTakesMostOfTheTimeUntilTheNext`. Its merges run during 392 of its 800 steps, and during 40 without the fix.
The older test of even merges wrote each key once.
