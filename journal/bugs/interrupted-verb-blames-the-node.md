# interrupted-verb-blames-the-node

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A verb that was interrupted while the catalog was down said "no node answers", though the node was up.

**Cause.** Its own cancelled request was taken for a wrong address.

**Fix.** It says that it has stopped waiting, and that the cluster carries on.

**Cost.** None.

**Test.** `TestAnInterruptedEditBlamesNoNode` in `admin`.
