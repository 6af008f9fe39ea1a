# recovery-elsewhere-refused

**State.** Fixed.

**Found by** an independent test of the operator's tools, after 1.0.0.

**How it showed.** Two of three machines were lost, and their nodes were started empty at new addresses, as the page says. `shard recover` said that they did not answer, and advised just that.

**Cause.** The verb wants every node's word before it rebuilds the catalog, and a node at a new address can't answer until the catalog has recorded that.

**Fix.** Such a node asks the catalog's members whether its old address is vacant, and they now remember that. If every silent node is known to wait so, `--accept-loss` rebuilds the catalog first.
If no member of the catalog survives, nobody is asked, and the operator still runs `catalog rebuild`.

**Cost.** None.

**Test.** `TestRecoveryTakesNodesAtNewAddresses` in `test`.
