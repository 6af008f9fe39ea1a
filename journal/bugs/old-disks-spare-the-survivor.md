# old-disks-spare-the-survivor

**State.** Open. It is a price of [sidelining](../sidelining.md), which no release has.

**Found by** argument, when sidelining was designed. An independent test showed it on real processes.

**How it shows.** n2 and n3 serve for a minute without n1, and are switched off. Other machines take their names, and the shard is recovered from n1 and acknowledges a write.
The old machines boot where they reach no other node. They serve the old generation: a strong read gives 40, where 4040 was acknowledged.

**Cause.** [Old machines](old-disks-serve-after-recovery.md) that have rebooted are held back only by the wait for the survivor's word. They need none from a voter that they had sidelined.

**Why it stays.** To n2 and n3 this is a loss of power while n1 is still away. Sidelining exists so that they serve then.

**Tried.** To have a reboot of all players wait for the sidelined voter passes the script, and [gives up that very promise](left-out-disk-vouches.md). The recovery can't help either, as it reaches neither machine. No fix is left.

**What to do.** Wipe the machines that a recovery gave up. To switch them off is not enough.

**Test.** `test/known/old-disks-spare-the-survivor` is expected to fail.
