# go-failed-save-loses-its-place

**State.** Fixed.

**Found by** an independent test of the libraries.

**How it showed.** A write's context ended while its `save` was running, so it ended as unknown, with its id. The save then failed. A later write to its part's record applied, and after it the retry of the first.

**Cause.** A failed save made the client forget the write, also if its caller already had the id.

**Fix.** Such a write keeps its place, as a cancel. A retry takes that place over, and a later write to any of its shards has the cancel sent first.

**Cost.** One cancel, if a later write comes before the retry. That retry then gets `NOT_APPLIED`.

**Test.** `TestAWriteWhoseSaveFailsTooLateKeepsItsPlace` in `client`. The random test of order did not see it, as its stories have no `save`.
