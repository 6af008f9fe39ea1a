# rehearsed-recovery-stops-real-nodes

**State.** Fixed.

**Found by** an independent test of the second round of fixes to maps.

**How it showed.** `shard recover` is rehearsed on a copy at other addresses, which is left running. The real cluster goes on, and acknowledges a write.
n1's disk dies, and it starts on its directory from the copy. The copy's catalog records its address, so it counts as having "crossed over".
The sound n2 and n3 then take the copy's map over their own, and exit. With the copy stopped, they start again on its map, and nothing serves.

**Cause.** internal/control/catalog/rival.go:89 takes one node that has "crossed" as proof that the map is no rehearsal's. But a displaced node enrols with the copy's catalog (move.go:48), so one disk crosses by itself. Every node of a full copy is a "successor" (rival.go:113), also one that runs on a copy of this node's own disk.

**Fix.** That node [no longer enrols](copied-disk-serves-running-copy.md). And its word would not count: only a peer whose disk lives up to our mark of it can vouch for a recovery ([Rival maps](../catalog.md#rival-maps)).

**Cost.** The node on that disk waits, as it never takes a recovery or a retirement back. Start it on an empty directory.

**Test.** `TestStoriesOfRivalMaps` and `TestGeneratedRehearsalsChangeNothing` in `internal/control/catalog`.
