# ready-with-a-store-unchecked

**State.** Fixed, but for a remnant.

**Found by** a drill before 1.0.0, which [mended it for small stores only](../old-disks.md#ready-with-a-bad-block-unread).

**How it showed.** A node was ready after 10 s of searching for bad blocks, which covers 2.5 GiB at most. An operator who then took another disk away could meet the damage with only one sound copy left.

**Cause.** We had bounded the wait, for the sake of rolling restarts.

**Fix.** The first search hurries to its end. `/readyz`, `status`, `settled` and the deletion of set-aside data all wait for it.

At first `/readyz` stopped waiting after 10 s if over half of all nodes were searching, as after a loss of power, since a load balancer would have no node for as long as the search takes.
But one answer can't serve both it and an operator who is about to take a disk away. So that exception is now only for `/readyz?traffic`, which the chart's probe asks.

With 4 TB a node the search takes over four hours, and a rolling restart of 36 pods would have taken a week. So `/readyz?traffic` now never waits for it. That widens the remnant, on purpose.

**Cost.** A restarted node is not ready until it has read its whole store: at 256 MiB a second, 7 minutes for 100 GiB. It serves meanwhile. A rolling restart of large nodes should go a zone at a time.
A load balancer that asks plain `/readyz`, or gRPC's health check, has no node for that long after a start of all.
The search reads as fast as the disk and the budget for background work allow. What that costs writes on a large, loaded node has not been measured.

**Test.** `TestStoreIsNotCheckedBeforeItsTablesAreRead` in `internal/storage/store`, `TestStatusAndTheListAgreeOnWhatIsSafe` in `internal/control/admin`, and `TestNodeThatSearchesIsNeverReady` in `internal/node`.
`test/known/ready-with-a-store-unchecked` shows what `/readyz?traffic` says, and is expected to fail.
