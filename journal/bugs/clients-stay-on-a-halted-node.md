# clients-stay-on-a-halted-node

**State.** Fixed. No release has it.

**Found by** an independent test of the clients. [An earlier fix](halted-node-says-retired.md) made it wider.

**How it showed.** An old machine met a survivor of a recovery, halted, and then disputed its map. Half of the Python clients that had its address waited there for all their 30 s, though their other node served.

**Cause.** Only a node that said that the cluster is retired sent its clients away. A halted node's shards answer `RESTORING`, which a client waits out where it is.

**Fix.** A node that has halted, in a dispute too, sends clients away as a retired one does, in words of its own: `NOT_SERVING`, and no stream stays open (`shut` in `server/retired.go`).

**Cost.** Clients connect again after a halt, however short.

**Test.** `TestAHaltedNodeSendsCallsElsewhere` in `internal/transport/server`, and each test in `test` that decides a dispute.
