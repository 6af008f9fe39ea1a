# recover-fails-through-a-new-machine

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** Two lost nodes ran on new machines, and `--addr` began with one of those. `shard recover --accept-loss` failed at each try, though the survivor was in the list. Nothing was lost.

**Cause.** A node at a new address [leaves a rebuild to one that has stayed](rebuild-on-a-successor-blocks-recovery.md). It said so with 409, which the client takes for the whole cluster's answer.

**Fix.** A refusal that holds only for that node is a 503 (`catalog.ErrNewAddress`), so the client asks the next. A recovery also knows the addresses in the map. All other refusals, such as that the catalog works, are still final.

**Cost.** None.

**Test.** `TestRecoveryTakesNodesAtNewAddresses`, through a new machine, in `test`. It needs `-tags thorough`.
