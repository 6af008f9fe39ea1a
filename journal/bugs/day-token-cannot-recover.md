# day-token-cannot-recover

**State.** Fixed.

**Found by** an independent test of the fixes of access.

**How it showed.** After a power cut one node of three came back, on a right clock. With a fresh token of 8 hours, `node do-without` waited without end, even to say who waits, and `catalog rebuild` was refused.

**Cause.** A regression of [starting-node-trusts-own-clock](starting-node-trusts-own-clock.md). Its margin of 48 hours held for every admin's request but a GET, and the refusal was a 503, which most verbs wait out.

**Fix.** Only `catalog rebuild` has the margin. Its refusal is final, and has the command for a token that will do. `init` needs none, as it changes nothing on a member.
A final refusal of all verbs would also fail them in the moment after any restart.

**Cost.** `catalog rebuild` on such a node still needs a token with over 48 hours left. The other verbs, `do-without --accept-loss` among them, go by the node's own clock again.

**Test.** `TestARebootedNodeLetsNoTokenNearItsEndRebuildTheCatalog` in `test`.
