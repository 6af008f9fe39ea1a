# recovery-takes-one-harmed-copy

**State.** Open. The recovery lists the events before it gives them up.

**Found by** reading the design for mending [holes](../holes.md).

**How it shows.** Every copy of a shard has holes, but not the same ones. `shard recover --accept-loss` gives up the events that one copy lacks, though another has them.

**Cause.** A recovery revives a shard from one replica (`AllButEvents` in `shard/remains.go`). Nodes have no way to ask each other for single events.

**To try.** Fetch the survivor's missing events from the other copies while the new copy is staged.

**Test.** `test/known/recovery-takes-one-harmed-copy` is expected to fail.
