# list-passes-a-bad-pack

**State.** Fixed.

**Found by** an independent reading of the store. It was shown in a test of the store, and not on real nodes.

**How it showed.** A shard left a node while a list read it there, and one of its packs was damaged. The list left out that pack's records, and gave no error.

**Cause.** Cursors pass over damage to slots that are out of use, so that merges can go on. Only snapshots told the store that they still read a slot.
Pages of events, and searches for outcomes and deadlines, had the same hole.

**Fix.** Every reading by cursors pins its slot, under the lock in which it learns of it (`store/view.go`).

**Cost.** Two short holds of one lock for each such reading. A look-up of a head takes none.

**Test.** `TestListOfAShardThatLeavesMeanwhilePassesNoBadBlock` in `storage/store`.
