# recovery-on-mended-clocks

**State.** Open for ids without a lineage, if the survivor has rebooted. Otherwise it is fixed. [A fix of the rest](../measured-fences.md) was built and taken out.

**Verdict** of [the independent check](../proofs.md). The two histories hold in any format. No node that is left has heard the lost ones since noon, so no new message can tell it their time.
The survivor could hold a ceiling that the others' time may not pass, but one dead node would then stop all writes.

**Found by** an independent test of [the new rules for clocks](../wrong-clocks.md).

**How it showed.** A cluster starts on fast clocks, which are mended at once, so its time is ahead of them. One node is down for 35 s while the others decide writes, and those lose their disks.
After `shard recover`, a cancelled write applied, and an acknowledged one got another result. 1.0.0 does that too.

**Cause.** The time resumed from the survivor's log, which was later than the wall clocks. So the time that it was away was not counted, and the fence was too early.

**Fix.** A node's note of the time says how far that was ahead of most wall clocks. A fence is at least that far ahead of them, until the node has met the owners of all its shards again (`clock/latest.go`).
The first fix guessed whether such clocks had been mended or spoilt, and could guess wrong. Now the recovery refuses, and asks for `--was-ahead`, in the two cases that it can't settle:
the wall clocks have gone back by over 3 s while the survivor was away, or the fence would be over 5 minutes ahead, as it also is after slow clocks were mended.
A survivor whose machine stayed up also adds its time away, by the boot clock, to the last time that it logged. So it sees any step.

**What can't be fixed.** Take a survivor that stops at noon by all clocks, and is booted at 12:10 by them. In one cluster they were right. In another they were an hour fast, were mended meanwhile,
and the lost nodes went on to 13:10. The disk and every clock that is left are the same in both, for any error, so no fence is safe in all. The same holds if the others made a start on fast clocks meanwhile.
No fix is left: a wider fence covers only smaller errors, and to refuse all ids without a lineage would shut out every client that saves none.

**Cost.** Such a recovery waits for as long as the survivor was away, and at most for the error. One on clocks that are all slow is refused, where it was unsafe.
Before format 4 nothing is noted, so only clocks that are behind the survivor's log are noticed. A survivor that runs 1.0.0 ignores the flag.

**With a lineage.** Such an id names the history that it was made in, and [is fenced by that](../lineage.md#ids), with no clock. Without one, a lost id from a faster clock and a new id have the same bytes.

**A second look,** by reasoning alone, confirms the proof. A client that had heard the lost nodes' time could tell it. But the late copy may come first, and any client could then move the fence.

**The lost nodes can't help either.** [One proof](../measured-fences.md#one-proof-for-all-four) covers what both sides could do, for this bug and its three relatives. It also tells of [a second attempt](../measured-fences.md#the-lost-nodes-held-such-ids-and-that-was-left-out), in which they held such ids.

**Test.** `TestLineageFencesIDsFromAnyClock` in `internal/verify/sim`, and `TestRecoveryFencesEarlierIDsWhateverTheirClock` in `test`. `TestAMachineThatStayedUpSeesThatTheClocksWentBack` and `TestClocksThatWentBackUnseenFenceNothing` in `internal/verify/sim`.
`test/known/recovery-on-mended-clocks` reboots the survivor, and is expected to fail.
With the first fix, one run of 15 on real processes got no answer at all after the recovery. Its logs were not kept, and the cause is not known.
