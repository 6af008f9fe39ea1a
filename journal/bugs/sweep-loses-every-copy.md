# sweep-loses-every-copy

**State.** Fixed. Events that 1.4.0 has deleted from every copy can come back only from a backup.

**Found by** an independent test of the store.

**How it showed.** Three disks were replaced one at a time, each after the cluster had settled. Acknowledged events were then gone for good, all 16 shards stopped, and `salvage` reported no damage.

**Cause.** [A sweep harmed each new copy](sweep-drops-an-arriving-shard.md). Three more things turned that into a loss:

- The scrub tested only checksums, so the harm lay unseen until the last sound copy had been given up.
- One missing event cost a node its whole store, and so each source of a copy failed in turn.
- A forced recovery could not use a copy that lacked anything.

**Fix.** The scrub and the receiver of a copy follow pointers. A missing event costs only its shard, and one sound replica mends all the others.
If none is left, `status` says so, and `shard recover` keeps the rest of the shard and lists what is lost. `salvage` searches the store before it counts. See [the journal](../holes.md).

**Cost.** A node takes longer to be ready after a start, and a copy takes about 9% more processor time. A shard that lacks events in every copy now stops until it is recovered, where 1.4.0 served it until such an event was read.

**Tests.** `holes_test.go` in `store` and in `test`, and `lost_test.go` in the simulator.
