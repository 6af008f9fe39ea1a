# rebuild-on-an-unasked-node

**State.** Fixed. No release had it.

**Found by** an independent test of the third round of fixes to maps.

**How it showed.** With 17 nodes, a rebuild on the drained n17 succeeded, and no node followed it.

**Cause.** A node follows a catalog only if it sees a node run on it, and it asked a fixed sample of 15, and those that it shares a shard with.

**Fix.** It also asks the other map's seats.

**Cost.** Up to five more requests for each rival map that is weighed.

**Test.** `TestRebuildIsFollowedWhereverASampleFalls` in `internal/control/catalog`.
