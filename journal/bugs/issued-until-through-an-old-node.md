# issued-until-through-an-old-node

**State.** Fixed.

**Found by** an independent test of [an earlier fix](issued-until-misses-a-replacement.md).

**How it showed.** In a mixed cluster, `token revoke --issued-until` was sent to a node of 1.0.0, and said "revoked on every node". A replacement and its renewal went on writing, on upgraded nodes too.

**Cause.** That node drops the part of the request that it does not know, and so revokes by dates alone.

**Fix.** A node's answer says that it has heeded the whole request. Without that the verb fails, and says what to run instead. A plain `token revoke` only warns, as its dates cover every token from a right clock.

**Cost.** `--issued-until` through a node of 1.0.0 always ends with an error, though it has revoked by dates. Nodes of 1.0.0 still go by dates themselves until they are upgraded, whichever node was asked, and [the verb now says so](issued-until-spares-tokens-on-old-nodes.md).

**Test.** `TestIssuedUntilFailsThroughANodeThatGoesByDatesAlone` in `cmd/waybill`.
