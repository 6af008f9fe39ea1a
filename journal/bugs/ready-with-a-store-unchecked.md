# ready-with-a-store-unchecked

**State.** Fixed.

**Found by** a drill before 1.0.0, which [mended it for small stores only](../old-disks.md#ready-with-a-bad-block-unread).

**How it showed.** A node was ready after 10 s of searching for bad blocks, which covers 2.5 GiB at most. An operator who then took another disk away could meet the damage with only one sound copy left.

**Cause.** We had bounded the wait, for the sake of rolling restarts.

**Fix.** The first search hurries to its end. `/readyz`, `status`, `settled` and the deletion of set-aside data all wait for it.

At first `/readyz` stopped waiting after 10 s if over half of all nodes were searching, as after a loss of power, since a load balancer would have no node for as long as the search takes.
But one answer can't serve both it and an operator who is about to take a disk away. So that exception is now only for `/readyz?traffic`, which the chart's probe asks.

With 4 TB a node the search takes over four hours, and a rolling restart of 36 pods would have taken a week. So `/readyz?traffic` came never to wait for it, and the chart's pods were Ready with their stores unchecked.

**The last fix.** Kubernetes has one readiness for its load balancer, its disruption budget and the operator. The chart's probe now asks `/readyz?pod`, which waits for the search unless under half of the pods would then be ready.
Just enough searching nodes then stand in (`node/standin.go`). They settle that by each other's reports, in groups of up to eight. So the service has pods after a start of all, and yet some pod is unready for as long as any store is unchecked, which keeps the budget from evicting a ready one.
A cluster of one node is the exception, and has no other copy to take away.
Drained nodes are in no group. At first they were, and an independent test found all three pods ready during a search, as one stood in for two that were drained and off (`TestNobodyStandsInForDrainedNodes`).

Two other ways were weighed. To publish unready pods would send clients to dead ones. To change `/readyz?traffic` itself would make the libraries take a searching node for a far one, and leave their region for hours.
A restart of pods one at a time now takes each one's search. Clients that enter by the service use half of the nodes after a start of all, and a stand-in's place is taken some seconds after it dies.

**Cost.** A restarted node is not ready until it has read its whole store: at 256 MiB a second, 7 minutes for 100 GiB. It serves meanwhile. A rolling restart of large nodes should go a zone at a time.
A load balancer that asks plain `/readyz`, or gRPC's health check, has no node for that long after a start of all.
The search reads as fast as the disk and the budget for background work allow. What that costs writes on a large, loaded node has not been measured.

**Test.** `TestStoreIsNotCheckedBeforeItsTablesAreRead` in `internal/storage/store`, `TestStatusAndTheListAgreeOnWhatIsSafe` in `internal/control/admin`, and `TestNodeThatSearchesIsNeverReady` in `internal/node`.
`TestSearchingNodesTakeTrafficOnlyAsFarAsHalfDo` there has the stand-ins.
