# stale-name-sticks-to-another-node

**State.** Fixed.

**Found by** an independent test.

**How it showed.** In a rolling restart, a node came back at another's old address, while that one's name still led there. Long after the names were right, `status` called the sound node down, and the balancer could take its replicas.

**Cause.** The wrong node's answers were turned down, but the connection went back to the pool, and surveys kept it from ever falling idle.

**Fix.** [A pooled connection ends once its name leads elsewhere](../names.md).

**Cost.** One look-up in 5 s for each name that is in use.

**Test.** `TestANameThatBrieflyLedToAnotherNodeIsLeft`, in `test/names`.
