# rehearsed-owner-overwrites-sound-nodes

**State.** Fixed.

**Found by** an independent test of the fixes to rival maps, after 1.0.0, which has it too.

**How it showed.** A recovery is rehearsed on a copy of n3, and is ended while that is the shard's only voter. n1 and n2 go on, and acknowledge a write. n3 is then started on the copy by mistake.
n1 and n2 stopped, and said that they kept their data. After a truthful `catalog decide rehearsal` all three were ready, and served without the write.

**Cause.** The copy owned its generation, and sent n1 and n2 snapshots. `Core.accept` took them in the place of live replicas, as their ids were later. [The dispute](rehearsed-disk-overrules-sound-nodes.md) guards only the map, and takes up to 2 s to open.

**Fix.** A node declines a snapshot of a later generation than its own map has. The first replica of a generation was already held to that.

**Cost.** After a real recovery or restore, a node gets its replicas only once it has the new map. The owner tries again until then.

**Test.** `TestSnapshotOfAGenerationThatTheMapLacksReplacesNothing` in `internal/verify/sim`.
