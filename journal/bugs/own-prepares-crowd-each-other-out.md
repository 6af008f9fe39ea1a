# own-prepares-crowd-each-other-out

**State.** Fixed. 1.4.0 has it too.

**Found by** seed 8107550000000001064 of the simulator, which shrinks `RoutedCalls` from 32,768 to 2.

**How it showed.** A write with three parts in one shard never ended. On real nodes it would take a link whose places are nearly all taken.

**Cause.** A home sends all prepares at once, and any refusal ended the attempt. So each attempt took the last places with two prepares, and ended when its third was refused.

**Fix.** A prepare that is refused as `OVERLOADED`, while another of the same attempt is open at that shard, goes again after that one's answer. If it is refused alone, the attempt still ends, and frees its locks.
We first took the seed for wrong, and bounded a write's parts by that limit. The seed still failed, since writes then crowded each other out, so the simulator is unchanged.

**Cost.** Such an attempt keeps its other locks for one more commit.

**Test.** `TestAPrepareThatItsFellowsCrowdOutGoesAgainAfterTheirVotes` in `owner`, and that seed.
