# bookmark-keeps-the-old-key

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** After a change of keys, `backup verify` found all sound without the old key, but `backup --follow` exited without it.

**Cause.** The bookmark of the reading back is encrypted and never pruned, and a key that did not fit was fatal. A worker's stale offer did the same.

**Fix.** No cut rests on either, so each now counts as missing. A reading then begins anew.

**Test.** `TestWhatNoCutNeedsDoesNotNeedItsOldKey` in `internal/control/backup`.
