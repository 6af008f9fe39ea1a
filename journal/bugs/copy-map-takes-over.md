# copy-map-takes-over

**State.** Fixed.

**Found by** an independent test of maps, after 1.0.0.

**How it showed.** A cold copy of three nodes is tried out at other addresses while the originals are stopped, so "it runs as a cluster
of its own". That moves its catalog, which lifts its map's revision by 2^20 under the same cluster id.
The real cluster then goes on, and n4 and n5 join. Later n1's disk dies, and n1 is started by its usual command on its
directory from that copy ("an old copy: run its usual command").
Every real node takes the copy's old map for the newest. n4 and n5 are not in it: they stop as "removed", and at their
next start tell the operator to empty their directories. Shards lose their majority, and the catalog stays down.

**Cause**, by the lines of 1.0.0. internal/control/catalog/catalog.go:212. `adopt` takes any map with the same cluster id and a higher revision, from
any node, also one that is displaced and has not been vouched for (spread.go:29 serves it, spread.go:97 pulls it). An automatic
move of the catalog adds 2^20 to the revision and keeps the id (rebuild.go:71). Nothing checks that the new map descends from
the one it replaces, or that the present catalog still works. node/rounds.go:117 then takes "not listed" for "removed".

**Fix.** A node takes the map of another catalog only if that catalog is in use, and the node on the copy goes over to the real one: [Rival maps](../catalog.md#rival-maps), which also says what is left.

That left a copy that had run at the *same* addresses, and so kept the charter. If it had made more edits, and its disk came back with its inodes while the catalog was down, its map won, and the catalog stayed down for good: it had a lower revision than its nodes.
Now no map is taken from a disk that fails our mark of it (`catalog/vet.go`). Nor does that disk's member of the catalog [run](old-catalog-member-votes.md), whose longer log could win an election.

**Cost.** Nodes take about 2 s longer to follow a rebuilt or moved catalog.

**Test.** `TestCopyThatRanAtTheSameAddressesLeavesTheMapAlone` in `test`. `TestMapIsNotTakenFromARefutedDisk`, `TestNodeOnARehearsedCopyTakesTheRealMap` and `TestCopyThatRanAtTheSameAddressesThrowsNobodyOut` in `internal/control/catalog`.
