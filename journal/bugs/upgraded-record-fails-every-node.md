# upgraded-record-fails-every-node

**State.** Fixed. 1.0.0 makes the gap, and has the same rule for reads.

**Verdict** of [the independent check](../proofs.md). Fixed. The gap itself belongs to [upgraded-record-loses-sound-events](upgraded-record-loses-sound-events.md).

**Found by** an independent test of the operator's tools.

**How it showed.** 1.0.0 had [lost a write](same-size-patch-is-lost.md) with a `trim`. After the upgrade, each read of that history failed the owner's node. One reader that retried failed all three nodes, 19 times in 15 s.

**Cause.** The head had lost the trim, but the stores had dropped the events. An owner took a missing event for a fault of its own store, and stopped its node. All replicas had the same gap.

**Fix.** The store says where the history goes on (`state.Gap`), and a read that would begin in the gap gets `TRIMMED` with that position (`gapRefusal`). At first one that named no position began after the gap, which [hid a loss](upgraded-record-loses-sound-events.md).
A page that meets a gap on its way ends before it. Nothing is logged, so no replica changes, and none gives up events because another lacks them. A damaged block still fails the read and the node.

**Cost.** A store drops whole stretches, so one owner may still show a few trimmed events that another does not. Events that nobody trimmed, and that [1.0.0 has lost from the lists](upgraded-record-loses-sound-events.md), are `TRIMMED` too.
As a rule no replica has those. A gap from a new bug in the store would get the same answer; the simulator checks each `TRIMMED` against what was trimmed.

**Test.** `TestNoReadPassesOverEventsThatTheStoreLacks` in `owner`, and `TestAGapSaysWhereTheHistoryGoesOn` in `store`.
`test/known/rolling-upgrade-loses-writes` and `test/known/upgraded-record-loses-sound-events` show the losses behind such a gap, and are expected to fail.
