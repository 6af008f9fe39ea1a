# outage-spends-the-resends

**State.** Fixed, before any release had it.

**Found by** [an independent test of the release](../runs/release.md), with the script of [an earlier bug](dead-shard-starves-resends.md).

**How it showed.** Three nodes of five go away for 30 s, and one comes back. A Go client has 220 writes open to shards that stay down, and one to a shard that now serves.
That one waited 0.9 to 12.5 s more, and over 10 s in two runs of seven. With 1.1.0 it did not wait, in four runs. No answer is wrong.

**Cause.** Fewer than half of the nodes no longer serve. By the code, they refuse a call that they used to keep until its shard had an owner, and only the resend of a kept call is free.
So the budget runs out, and the calls take turns at 16 resends a second. A turn comes every 16 s at worst. The library's fake cluster shows the same wait when it refuses so.

**Fix.** A resend that a node keeps for the first time pays for two more, as one that works does. Free resends after each refusal would bring the storms that the budget prevents.

**Cost.** The client learns that a call was kept only after 4 s. So the write still waits up to 7.3 s on the fake cluster, where it waited 16.

**Test.** `TestAnOutageLeavesResendsForAShardThatServesAgain` in `client`.
