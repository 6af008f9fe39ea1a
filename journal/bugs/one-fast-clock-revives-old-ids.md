# one-fast-clock-revives-old-ids

**State.** Open. No release has it.

**Found by** an independent test of the fixes for ties, which caused it.

**How it showed.** One node of three was down, and another's wall clock was fast. After an outage of all, an id got its outcome at four windows, and a record was served past its deadline. Nothing was lost, or applied twice.

**Cause.** With a node unheard, the one fast clock may be the right one, so the outage may have been a jump (`clock/skip.go`). The nodes err towards keeping.

**Fix.** None has been tried yet. The fixes that caused it stay, as [the old bugs](start-after-a-tie-expires-ids-early.md) ended things early. The simulator's check of the window allows this lateness.

**Test.** `test/known/one-fast-clock-revives-old-ids`, which is expected to fail.
