# one-token-takes-all-waiting-reads

**State.** Fixed.

**Found by** an independent reading of the code, after 1.0.0. It was not shown on real processes.

**How it showed.** A token may have 4,096 reads waiting through each node. Through several, it could take all the places at an owner's node, and every other consumer's read would be refused. A handful of tokens could do the same at one port.

**Cause.** Both counts were shared by all names, first come, first served.

**Fix.** Each has an eighth more places, for names that have few (`owner/readers.go`, `server/quota.go`).

**Cost.** The memory of those reads. At the owner it needs format 4. Some hundreds of hostile names could use up the reserve too.

**Test.** `TestNamesThatTakeAllPlacesLeaveOneForANewReader` in `internal/engine/owner`, and `TestANameWithFewCallsMayWaitAtAFullPort` in `internal/transport/server`.
