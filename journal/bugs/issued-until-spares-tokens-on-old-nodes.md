# issued-until-spares-tokens-on-old-nodes

**State.** Fixed.

**Found by** an independent test of [an earlier fix](issued-until-through-an-old-node.md), whose advice led to it.

**How it showed.** In a mixed cluster, `token revoke --issued-until` was sent to an upgraded node, and said "revoked on every node". A token from `--replace` went on writing through the nodes of 1.0.0.

**Cause.** The answer spoke only for the node that was asked. A node of 1.0.0 confirms every entry, and heeds only the one for dates.

**Fix.** A peer says that it heeds them all. The verb fails, and names those that did not say so, unless the upgrade is finalized. It advises to leave out the flag, which ends the token on every node. A plain `token revoke` only warns, as before.

**Cost.** Until the upgrade is finalized, a node that does not answer also makes `--issued-until` end with an error, as it may run 1.0.0. The revocation holds on the upgraded nodes all the same.
A node that is taken back to 1.0.0 later goes by dates again.

**Test.** `TestIssuedUntilFailsWhileAnotherNodeMayGoByDatesAlone` in `cmd/waybill`.
