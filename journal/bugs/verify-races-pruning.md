# verify-races-pruning

**State.** Fixed.

**Found by** an independent test of the operator's tools, after 1.0.0.

**How it showed.** `backup verify` called a sound series broken if `--follow` dropped old cuts while it read.

**Cause.** It took what is kept from the manifest that was newest when it began.

**Fix.** When something is missing it looks again, and leaves out the cuts that have been given up meanwhile.
A restore of a time that is dropped while it runs still fails, and must be run again for a later one.

**Cost.** None.

**Test.** `TestVerifyLeavesOutWhatIsDroppedMeanwhile` in `archive`.
