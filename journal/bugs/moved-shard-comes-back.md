# moved-shard-comes-back

**State.** Fixed.

**Found by** an independent test of disks, after 1.0.0.

**How it showed.** A shard moves from n4,n5,n6 to n2,n3,n1 while n5 is away. n4 is then started on an old copy of its directory, twice.
The first time it is found stale, and its peers forget their marks of that disk. The second time it is only in doubt.
It asks the shard's old members how far they got, by the old map of the copy, and takes n6's "I have no replica" for an
all-clear. With n5, which returns just then, it elects an owner of the shard as it once was. There are now two owners.
n1, from which the two get their maps, is paused for a moment, so that the new map comes after those answers.
CONTROL=1 starts n4 the second time on the directory that it has by then.

**Cause**, by the lines of 1.0.0. 1. liveness/table.go:143: a peer keeps one mark for each node, so n4's new disk id erases all proof against the old one.
2. shard/doubt.go:51 with roster.go:69: the doubt asks only the copy's members and the copy's own (old) placement, and ends for good once they
have answered. A newer map does not reopen it. core/receive.go:166: n6, which holds a TOMBSTONE of that shard, answers term 0, last 0,
the same as "you missed nothing", although a tombstone proves that the members have changed.
3. membership/plan.go:150: the revived group hands out serial numbers again, and core/replace.go:93-104 lets a true voter be overwritten by
any snapshot for a higher (or the same) replica id, with no look at the term or the index that it holds. That makes the loss total.

**Fix.** An answer names its replica and that one's members, and the newest group is the one that must answer. A tombstone or a newer placement excuses nobody (`shard/inquiry.go`).
Peers keep the marks of earlier disks. A snapshot for a new replica does not replace one that has applied more (`core/replace.go`).

**Cost.** The fuller answer needs format 4. See [the design](../old-disks.md#what-it-costs).

**Test.** `TestDiskGoesBackToOtherMembers`, `TestDiskGoesBackToAShardThatHasLeft` and `TestSnapshotOfAnotherHistoryReplacesNothing` in `internal/verify/sim`, and the planted bugs `reboot-asks-its-old-members` and `reboot-excuses-a-tombstone`.
