# old-map-trusts-two-clocks

**State.** Fixed.

**Found by** an independent test of clocks, after 1.0.0.

**How it showed.** n3 is down while the cluster grows from three nodes to five. After an outage n2 and n3 are up first, with wall clocks a
day fast. That is a minority, but n3 counts by its old map, so it starts cluster time and all others adopt it.
A record with 12 hours to live is erased, and an id that is seconds old gets EXPIRED.

**Cause**, by the lines of 1.0.0. core/standing.go:91 gives the clock the nodes of the map on its own disk, and clock/clock.go:165-167 takes 2 of those 3 for a majority. n2's reading can come
before n2's newer map (catalog/spread.go, follow), and a reading does not say how many nodes its sender knows. n2 and the rest then adopt n3's time (:163).

**Fix.** A reading says how many nodes its sender's map has, and a majority is of the largest. If every node that is heard has the old map, or it has one node, the start can still go wrong, but is then a gap like any other, which the right clocks refute when they come. [The design](../wrong-clocks.md) has the rest.

**Now.** It came back with [the new design of time](../time.md), whose model had no changes of the map, and the old script found it. A row now says how many nodes its map has, and at which revision. A vote is of the largest newer map.

**Test.** `TestAnOldMapMakesNoMinorityHalf` in `internal/verify/sim`.
