# recovery-passes-over-a-sound-copy

**State.** Fixed in part. No release had it in this form.

**Found by** an independent test of the filling of [holes](../holes.md#filling-in-single-events).

**How it showed.** Two copies of a shard had holes and later writes, and the third was sound. `shard recover` started from a damaged copy, said that no other copy had the missing events, and replaced the sound one.
That happened if the sound node still ran 1.4.0, or if its copy was further behind than `keep-outcomes`.

**Cause.** A recovery prefers the longer log, on the assumption that its holes can be filled. It took a copy that could not give events for one that lacked them.

**Fix.** A recovery refuses while a member of the shard runs 1.4.0, and names that node. Once it is upgraded, the shard mends itself. The command also no longer claims that no copy has the events.

**What is left.** A copy that is further behind than `keep-outcomes` gives nothing, since nobody can tell whether a history was deleted and begun again meanwhile. The recovery lists its events as lost, and replaces it.
Starting from that copy would lose the later writes instead, as [it did before](sound-replica-too-far-behind.md). Nobody has tried to date a hole by the number of its missing event file, which could show that it is older than the sound copy.
The same happens if the sound copy is a former member's, as only members are asked. Asking such nodes too has not been tried.

**Test.** `TestARecoveryWaitsForASoundCopyThatIsTooOldToGiveEvents` on real nodes. `test/known/recovery-passes-over-a-sound-copy` shows what is left.
