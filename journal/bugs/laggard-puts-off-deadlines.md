# laggard-puts-off-deadlines

**State.** Fixed in part. No release has it.

**Found by** [the aged load](../cold-costs.md), whose fill left a node behind.

**How it showed.** One of three nodes caught up by snapshots while the shards were idle, and got its shards back. All deadlines in those were then 1 to 6 s later than had been acknowledged.

**Cause.** A new owner counts the time since it got the shard's last entry. This one got that entry seconds after it was made. An owner logged the time afresh only for a member that had just returned.

**Fix.** It also does once a live member that lacked an old last entry has caught up, and hands the shard over a tick later.

**What is left.** We paused one of three nodes for 12 s in the fill of `waybill bench --aged 1500000 --shards 200 --rate 3000 --reads 1 -- --retained-log 128MiB`. The late deadlines that it counted fell from 34,603 to 253, which is about one shard.
Those were 2 to 3 s late, and we have not found why. [An independent test](../runs/storage-speed.md) did not meet them in five such runs. `bench` now allows so much after a stall.
A node that was paused also loses that time if the owner dies before it has logged afresh. `test/known/laggard-puts-off-deadlines` shows that, which may or may not be the same remnant.

**Test.** `TestAnOwnerThatCaughtUpLatePutsOffNoDeadline` in `verify/sim`.
