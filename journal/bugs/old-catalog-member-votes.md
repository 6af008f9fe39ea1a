# old-catalog-member-votes

**State.** Fixed.

**Found by** an independent test of the second round of fixes to restarts. The fix of [moved-node-and-old-disk-wait-for-ever](moved-node-and-old-disk-wait-for-ever.md) had caused it.

**How it showed.** n3 is away. n2's volume is snapshotted, and n2 restarts. n2's volume is then rolled back at a reboot: the one bad disk.
n1's directory is moved whole with `cp -a`. All three are started. n2 kept its data, and with it a catalog member that had forgotten its votes and entries.
Members then crashed inside Raft, and now and then the sound one on n1 was left out for 45 s.

**Cause.** A disk in doubt that heeds its accuser keeps its data, as the replicas' doubt covers what it lost. Nothing covered the catalog's log.
And after any reboot the member started within a second, also if the one node with a mark against its disk was away. It could then make up a majority with a member that lagged.

**Fix.** On a disk in doubt the member starts only once the nodes of the other members have shown their marks. If the disk fails a mark and is kept, the member loses its claim, and joins anew (`node/doubt.go`).
A node that waits at a new address is not waited for, as it needs the catalog first.

**Cost.** While one member's node is down, a reboot of another's stops the catalog, as it does the shards that they share. The same things end the wait.
The marks are of the shards' log. So they show no roll-back of the last moment, nor any of a node that shares no shard with the other members': see [catalog-forgets-an-edit](catalog-forgets-an-edit.md).

**Test.** `TestCatalogMemberOnAnOldDiskWaitsAndIsReplaced` in `test`.
