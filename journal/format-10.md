# Format 10

Fixes that need nodes to write or send something that 1.4.0 does not understand share format 10. The upgrade to it goes node by node, as that to [format 9](format-9.md) does, and the same rule holds.

**Nothing of format 10 is written or sent until the map says that 10 is in use.** Code asks `Formats.Uses(cluster.Format10)`. A node must read and obey the format even while its own map says 9.

The format is a draft, so it never reaches a user's disk by default. A process accepts it only if `WAYBILL_DRAFT_FORMAT=10` is in its environment, and then founds clusters in it and finalizes upgrades to it.
[Format 9's page](format-9.md#why-a-switch-while-the-format-was-a-draft) has the options for such a switch. `NewestFormat` stays 9 until the draft is frozen, so no seed of the simulator changes its meaning. A story sets the formats in its map itself.

## What format 10 adds

| Addition | Where it is | Page |
|---|---|---|
| The nodes that a shard does not move to during a refill, and the last logged group in a word | `membership.Refill`, `shard.Word.Logged` | [The early removal](bugs/early-removal-spoils-the-old-disk.md) |
| A joiner that is about to count for the time | `cluster.Node.Admitted` | [Dead joiners](bugs/dead-joiners-and-one-death.md) |
| A follow-up that waits behind a lock, as a private record of its target | `lock.Deferred`, `lock.Slots` | [Locks](locks-by-evidence.md#follow-ups-and-locks) |
| The trail of a part's follow-up, the hash that a queued follow-up has of its two keys, and the question about them | `lock.Trail`, `followup.Slot.Pair`, `QueuedFollowUp.then` and `first_then`, `Delivery.awaited` | [Locks](locks-by-evidence.md#the-order-of-follow-ups-across-homes) |
| A recovery's time, and the restores and recoveries that a backup has been through | `cluster.Recovery.At`, `cluster.Past` in `Restore` and in a manifest | [Floors](outbox-floors.md#exact-dates) |
| In a node's note of the time, how cluster time stood to the boot clock, and which run wrote that | `clock.Saved.BootedAt` and `Run` | [A start on fast clocks](bugs/cold-start-on-fast-clocks.md) |
