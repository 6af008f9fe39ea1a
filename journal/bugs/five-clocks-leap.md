# five-clocks-leap

**State.** Fixed.

**Found by** an independent test of the fixes for wrong clocks. 1.0.0 has it too.

**How it showed.** Five nodes of eleven leap a day ahead together, and for 0.7 s hear only each other. Half of 20 records with 12 hours to live are erased, retries get `EXPIRED`, and all nodes end a day ahead.

**Cause.** In a cluster of over nine, `panel` in `engine/clock` takes five nodes for a majority. It also counted those that had just lost the time, so the five bore each other out.

**Fix.** `bearOut`: after a leap, peers that have lost the time count only toward a majority of all nodes. A panel must be of peers that are sure.

**Cost.** In a cluster of over nine, nodes that were all paused for 2 s serve again only once over half of all are heard, or one that kept the time. The fix needs format 4, in which a reading says whether its sender is sure.

**Not covered**, by the code and not tried: five nodes of such a cluster that are cut off from the rest, and slew together or leap by under 2 s at a time, still fill a panel.

**Test.** `TestAPanelThatLeaptTogetherProvesNothing` in `internal/engine/clock`.
