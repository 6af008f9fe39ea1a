# upgraded-record-fails-every-node

**State.** Fixed. 1.0.0 makes the gap, and has the same rule for reads.

**Found by** an independent test of the operator's tools.

**How it showed.** 1.0.0 had [lost a write](same-size-patch-is-lost.md) with a `trim`. After the upgrade, each read of that history failed the owner's node. One reader that retried failed all three nodes, 19 times in 15 s.

**Cause.** The head had lost the trim, but the stores had dropped the events. An owner took a missing event for a fault of its own store, and stopped its node. All replicas had the same gap.

**Fix.** The store says where the history goes on (`state.Gap`), and the read goes as if it were trimmed up to there (`readAfterGap`). One that names a position in the gap gets `TRIMMED`, and any other begins after it.
A page that meets a gap on its way ends before it. Nothing is logged, so no replica changes, and none gives up events because another lacks them. A damaged block still fails the read and the node.

**Cost.** A store drops whole stretches, so one owner may still show a few trimmed events that another does not. The rare gap that [1.0.0 leaves in one replica's lists](upgraded-record-swallows-new-events.md) is `TRIMMED` too,
though another replica may have those events. So would be a gap from a new bug in the store; the simulator checks each `TRIMMED` against what was trimmed.

**Test.** `TestEventsThatTheStoreLacksCountAsTrimmed` in `owner`, and `TestAGapSaysWhereTheHistoryGoesOn` in `store`.
