# recovery-skips-a-gone-node

**State.** Fixed. No release had it in this form.

**Found by** an independent test of the fix for [recovery-passes-over-a-sound-copy](recovery-passes-over-a-sound-copy.md).

**How it showed.** With the catalog down, a recovery listed events as lost that a returned former member had.

**Cause.** It did not ask a node that the map called gone.

**Fix.** It asks every node that answers.

**Cost.** None.

**Test.** `TestANodeThatCountsAsGoneFillsHolesToo` in `test`.
