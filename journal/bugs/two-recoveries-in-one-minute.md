# two-recoveries-in-one-minute

**State.** Fixed.

**Found by** an independent test of [an earlier fix](two-recoveries-both-serve.md).

**How it showed.** A shard was recovered from one node. In the same minute, with those machines away, it was recovered from an old disk, which then acknowledged a write. The sides met, all nodes were ready, and a strong read lacked that write.

**Cause.** A generation is the minute of its recovery, or one above the last. Both sides had the same number, so neither saw a recovery that it lacked.

**First fix.** The catalog notes which charter issued each generation (`Issuers` in `catalog/state.go`). The same number from two charters counts as two recoveries, so both sides stop. The digest in a handshake covers that too.
That alone was not enough. Halted nodes still hear each other, and the replicas of both sides had the same generation. The larger side replaced the other's, so the side that the operator kept had lost its write.
So a node hears no peer while it disputes such a map (`Confusable` in `catalog/dispute.go`). Either side can now be kept, with all its writes.

**Its cost.** Both sides stop until an operator keeps one. That is also so if a recovery broke off just after its edit, was made again in that minute on a catalog that was rebuilt without the edit, and a node that had it returns.

**What that left.** The sides hear each other for [the round trips until they halt](old-machines-serve-while-they-confirm.md). Nodes of 1.0.0 note no issuer, and their edits drop the notes. Copies of a cluster that both recover on the same charter still look alike.
Two disks of such a copy, started in the real cluster, led its survivor to their data: all nodes were ready, and a strong read at the survivor gave 40 for 4040.

**Fix.** [The lineage](../lineage.md) has a random id for each recovery, so no two are alike, whatever their generations and charters. The two sides exchange no packet, and both halt.

**Test.** `TestTwoRehearsedDisksServeNothing` in `test`, its story in `internal/control/catalog`, and `TestRehearsalSeeds` in `internal/verify/sim`.
