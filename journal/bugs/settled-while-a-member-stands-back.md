# settled-while-a-member-stands-back

**State.** Fixed. No release has it.

**Found by** an independent test of the fix of [catalog-forgets-an-edit](catalog-forgets-an-edit.md), which caused it.

**How it showed.** All rebooted, one on an empty disk, and another member stood back for 15 s. `settled` and `/readyz` then gave the all-clear with a seat still empty. The next disk cost the catalog its majority.

**Cause.** An empty seat [holds those up](settled-before-the-catalog.md) for only 15 s while the catalog is down.

**Fix.** That limit now outlasts the last turn by 15 s. For `settled` it has [since gone](settled-with-an-empty-seat-after-a-long-wait.md).

**Cost.** While the catalog is down for good, a refilled member's node is not ready for 40 s.

**Test.** `TestAnEmptySeatIsWaitedForThroughTheOthersTurns` in `internal/control/catalog`.
