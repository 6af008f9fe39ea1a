# old-disks-spare-the-survivor

**State.** Fixed. It was a price of [sidelining](../sidelining.md), which only format 5 has.

**Found by** argument, when sidelining was designed. An independent test showed it on real processes.

**How it shows.** n2 and n3 serve for a minute without n1, and are switched off. Other machines take their names, and the shard is recovered from n1 and acknowledges a write.
The old machines boot where they reach no other node. They serve the old generation: a strong read gives 40, where 4040 was acknowledged.

**Cause.** [Old machines](old-disks-serve-after-recovery.md) that have rebooted are held back only by the wait for the survivor's word. They need none from a voter that they had sidelined.

**Why no rule mends it.** To n2 and n3 this is a loss of power while n1 is still away. Sidelining exists so that they serve then.

**Tried.** To have a reboot of all players wait for the sidelined voter passes the script, and [gives up that very promise](left-out-disk-vouches.md). The recovery can't help either, as it reaches neither machine.

**Fix.** [Sidelining is gone](../no-sidelining.md), so the old machines wait for the survivor.

**Cost.** While one node is down, a reboot of another stops the shards that they share, as in 1.1.0.

**Test.** `TestOldMachinesWaitForASurvivorThatWasLongAway` in `internal/verify/sim`. On real processes the old machines now give no answer, where they gave 40.
