# most-keepers-gone-before-a-change

**State.** Open. Nothing is lost.

**Found by** [the simulator's seeds with a minority away](../keepers-during-a-repair.md#seeds-after-the-later-fixes), in one of 1,160, 15000000033000280.

**How it shows.** Three of seven nodes get empty disks, and a fourth dies for good while the list of keepers is being changed. That change is called off.
One of a shard's nodes then gets an empty disk, and another reboots. The shard has no owner 45 s later, although all three of its nodes run.

**Cause.** We have only read the story. The list still names the three lost disks and the dead one, so only three of its seven keepers can answer.
With so few, no link can open after a reboot. That wait is [a known cost of statements](../statements.md#what-it-costs).

**Tried.** No fix.

**Way out.** `shard recover --accept-loss` gives the keepers up. We have not tried that on this story.

**Test.** `test/known/most-keepers-gone-before-a-change` plays the seed. A change that only gives the seed another history is no fix.
