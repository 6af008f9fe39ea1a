# one-token-takes-all-waiting-reads

**State.** Fixed.

**Found by** an independent reading of the code, after 1.0.0. It was not shown on real processes.

**How it showed.** A token may have 4,096 reads waiting through each node. Through several, it could take all the places at an owner's node, and every other consumer's read would be refused. A handful of tokens could do the same at one port.

**Cause.** Both counts were shared by all names, first come, first served.

**Tried.** Each had an eighth more places, for names that have few. Some hundreds of names used those up too.

**Fix.** When all places are taken, a name still gets an eighth of an equal part, and one at least (`fair/places.go`). To end another name's read instead would take a way to recall a call from another lane or node.

**Cost.** The memory of those reads. If 500 names come one after another at a full node, and none lets go, that is half as much again. Beyond that, the port's connections bound the names.

**Test.** `TestNamesThatTakeAllPlacesLeaveOneForANewReader` in `internal/engine/owner`, and `TestANameWithFewCallsMayWaitAtAFullPort` in `internal/transport/server`.
