# Format 10

Fixes that need nodes to write or send something that 1.4.0 does not understand share format 10. The upgrade to it goes node by node, as that to [format 9](format-9.md) does, and the same rule holds.

**Nothing of format 10 is written or sent until the map says that 10 is in use.** Code asks `Formats.Uses(cluster.Format10)`. A node must read and obey the format even while its own map says 9.

## The draft, and the freeze

While the format was a draft, a process accepted it only with `WAYBILL_DRAFT_FORMAT=10` in its environment, so it never reached a user's disk by default.
[Format 9's page](format-9.md#why-a-switch-while-the-format-was-a-draft) has the options for such a switch.

The format is frozen in 1.5.0, and the switch is gone. New clusters use it, and `waybill upgrade finalize` raises format 8 or 9 to it in one step. [A sample](../test/testdata) holds later programs to it.
The simulator's seeds that ran in the newest format now run in 10, so their histories have changed. A story that needs format 9 says so (`shape.format9`), and real nodes can be founded in it with `WAYBILL_FOUNDING_FORMAT=9`.

## What format 10 adds

| Addition | Where it is | Page |
|---|---|---|
| The nodes that a shard does not move to during a refill, and the last logged group in a word | `membership.Refill`, `shard.Word.Logged` | [The early removal](bugs/early-removal-spoils-the-old-disk.md) |
| A joiner that is about to count for the time | `cluster.Node.Admitted` | [Dead joiners](bugs/dead-joiners-and-one-death.md) |
| A follow-up that waits behind a lock, as a private record of its target | `lock.Deferred`, `lock.Slots` | [Locks](locks-by-evidence.md#follow-ups-and-locks) |
| The trail of a part's follow-up, the hash that a queued follow-up has of its two keys, and the question about them | `lock.Trail`, `followup.Slot.Pair`, `QueuedFollowUp.then` and `first_then`, `Delivery.awaited` | [Locks](locks-by-evidence.md#the-order-of-follow-ups-across-homes) |
| A recovery's time, and the restores and recoveries that a backup has been through | `cluster.Recovery.At`, `cluster.Past` in `Restore` and in a manifest | [Floors](outbox-floors.md#exact-dates) |
| In a node's note of the time, how cluster time stood to the boot clock, and which run wrote that | `clock.Saved.BootedAt` and `Run` | [A start on fast clocks](bugs/cold-start-on-fast-clocks.md) |
