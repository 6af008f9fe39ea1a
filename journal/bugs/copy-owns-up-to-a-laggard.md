# copy-owns-up-to-a-laggard

**State.** Fixed. No release has it.

**Found by** the simulator's seed 6000000000021001354, at 11942f21.

**How it showed.** Of five replicas, n2, n3 and n4 are copied, n2 as it runs. The copies do without n1 and n5, and serve. So do the real n1, n2 and n5. The copies of n2 and n3 come back.
All five nodes heeded each other, and the shard **answered from the copy's history**.

**Cause.** The real n4, which was behind both histories, had seen n2's run further than the copy had it. The copy took that for a lost end, and owned up to the mark.
n1 and n5 had the very same mark. The copy still judged itself forked from them, as it had skipped them. But it told them that it lived up to their mark, so they moved it on, and the evidence was gone.

**Fix.** Both now ask the same question (`Identity.Owes`): before a skipped peer, nothing counts as made up for.

**Cost.** None.

**Test.** `TestCopyOwnsUpToNoNodeThatItDidWithout` in `internal/verify/sim`, and the planted bug `fork-cleared-before-a-skipped-node`.
