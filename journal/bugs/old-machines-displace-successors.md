# old-machines-displace-successors

**State.** Fixed.

**Found by** an independent test of the second round of fixes to maps.

**How it showed.** Two other machines take the names of n1 and n2, and the shard is recovered from n3. The old machines boot again, take that map, and exit.
The successors acknowledge a write while n3 is down. Then all start at once, and the old machines are first. Their --founders move the catalog
to them. The successors are locked out, and `shard recover` offers to revive the shard without them. The operator switches the old machines off, and starts the successors again.

**Cause.** internal/control/catalog/rival.go:89 stops an old machine by saving the recovery's map in it. It is then merely "displaced", like a node that has moved, and nothing records that it was replaced. move.go:64 lets two such founders rebuild the catalog at their own addresses once the successors are silent.

**Fix.** A running node that gets a map with its name at another address notes that on its disk, before it saves the map (`catalog/replaced.go`). It then never moves, and exits with status 0, as a removed node does.
That also holds without a recovery, when one old machine returns during its successor's restart.

**Cost.** To give such a machine its name back, an operator must delete the note. The message names it.

**Test.** `TestOldMachinesGiveWayToTheirSuccessorsAfterARecovery` and `TestCopyWaitsWhileTheOriginalMayBePaused` in `internal/control/catalog`.
