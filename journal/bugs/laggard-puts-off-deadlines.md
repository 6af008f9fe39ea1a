# laggard-puts-off-deadlines

**State.** Fixed. No release has it.

**Found by** [the aged load](../cold-costs.md), whose fill left a node behind.

**How it showed.** One of three nodes caught up by snapshots while the shards were idle, and got its shards back. All deadlines in those were then 1 to 6 s later than had been acknowledged.

**Cause.** A new owner counts the time since it got the shard's last entry. This one got that entry seconds after it was made. An owner logged the time afresh only for a member that had just returned.

**First fix.** It also did once a live member that lacked an old last entry had caught up. With one of three nodes paused for 12 s in the fill of `waybill bench --aged 1500000 --shards 200 --rate 3000 --reads 1 -- --retained-log 128MiB`,
the late deadlines fell from 34,603 to 253. That fix needed an owner that lived on, and a shard that had been idle at a tick.

**Fix.** [Votes and heartbeats say how old the last entry is](../time.md#what-befalls-a-minority). The first fix is gone.

**Test.** `TestAnOwnerThatCaughtUpLatePutsOffNoDeadline` and `TestALaggardThatTakesOverAtOncePutsOffNoDeadline` in `verify/sim`.
