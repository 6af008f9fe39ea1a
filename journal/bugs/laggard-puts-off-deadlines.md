# laggard-puts-off-deadlines

**State.** Fixed. No release has it.

**Found by** [the aged load](../cold-costs.md), whose fill left a node behind.

**How it showed.** One of three nodes caught up by snapshots while the shards were idle, and got its shards back. All deadlines in those were then 1 to 6 s later than had been acknowledged.

**Cause.** A new owner counts the time since it got the shard's last entry. This one got that entry seconds after it was made. An owner logged the time afresh only for a member that had just returned.

**Fix.** It also does once a live member that lacked an old last entry has caught up, and hands the shard over a tick later. If the owner dies within that tick, the seconds are still lost.

**Test.** `TestAnOwnerThatCaughtUpLatePutsOffNoDeadline` in `verify/sim`.
