# two-dead-joiners-stop-a-lone-node

**State.** Open. No fix has been tried.

**Found by** an independent test of the fix of [dead-joiner-stops-a-lone-node](dead-joiner-stops-a-lone-node.md).

**How it shows.** Two nodes join a lone founder, and die before they hold a shard. The founder serves nothing until they are removed.

**Cause.** The time needs half of all listed nodes, and that fix covers only one joiner (`clock/table.go`).

**Test.** `test/known/two-dead-joiners-stop-a-lone-node` is expected to fail.
