# half-sent-backlog-expires

**State.** Fixed. Version 1.3.0 does not have it: it came when [a floor became a recorded id](../outbox-floors.md).

**Found by** an independent test of that change, which opened files that the library of 1.3.0 had written.

**How it showed.** The Python library of 1.3.0 queued 300 collections offline, and had sent 64 of them over a poor link when the device went out of reach. The shard was then recovered, and the new library opened the file.
The other 236 ended as `EXPIRED`, though none had ever arrived. The model shows the same after a restore, and after the recovery of any other shard.

**Cause.** When a write ended, 1.3.0 raised the floor of the next one only if that had no id, as it let the id stand for a floor. The new rule takes no floor from an id that never arrived.
So the search began below the records of the file's own earlier writes, and took one of them for a sign that a copy of the file had sent the write. The writes behind it ended in the same way.
The random test missed it, because it has files of 1.0.0 and 1.1.0, and none of 1.3.0.

**Fix.** In a stream of 1.3.0 or an earlier library, an id still serves as a floor (`idAsFloor` in `floor.go`). The name of such a stream has no `~`. Its writes keep the exposure to [a fast time](fast-time-hides-a-sent-write.md) that they had in 1.3.0, whose floors are times anyway.

**Test.** The story `half-sent-backlog-of-1.3.0`, whose transcript all four libraries follow. With the fix, all 300 collections applied once on real nodes.
