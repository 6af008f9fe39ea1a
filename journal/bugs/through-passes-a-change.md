# through-passes-a-change

**State.** Open. No change is lost or doubled, and a consumer that sends `until` is not concerned.

**Found by** [an independent test](../runs/promises-1.2.0.md), on real nodes under faults.

**How it shows.** The schema says that a consumer has every change that was acknowledged before a page's `through`.
An owner woke from a pause of 1.4 s, and a page's `through` passed 36 writes of its successor, by about 0.3 s. They came in later pages. A run with only cuts and stalled disks showed it too.

**Cause.** Without `until`, a pass takes an owner's word that its log is whole (`pass.take`). One that was replaced may not know yet.
With `until` it must commit an entry, so the verb and the libraries end where they should. The simulator checks `through` only for such requests.

**Options.** None was tried. The lease is no proof, as a pause counts against no peer. An entry for each page would keep idle shards writing.
The proofs of stale reads would be exact, but are up to 4.5 s old, which the lag's metric would then show.

**Test.** `test/known/through-passes-a-change`.
