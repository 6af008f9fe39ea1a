# empty-disk-joins-running-copy

**State.** Fixed.

**Found by** an independent test of the third round of fixes to maps.

**How it showed.** A running copy has left n3 out, and goes on calling its real address. n3 starts on an empty disk before its peers, took the copy's map, and served stale reads. If the copy was retired, the real n1 and n2 exited on n3's word.

**Cause.** A node with no map took that of any caller which lists it at its address, ahead of its flags.

**Fix.** Only a catalog that was rebuilt or moved can be that of a copy at other addresses. Its map is taken only from a node that the flags name (`checkCaller`), and the log says whose was passed over.

**Cost.** In such a cluster, an emptied node whose flags name no running node waits until it is given `--join`.

**Test.** `TestEmptyDiskTakesARebuiltMapOnlyWhereItsFlagsLead` and its story in `internal/control/catalog`.
