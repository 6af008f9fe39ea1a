# ready-with-a-store-unchecked

**State.** Fixed, with one exception for `/readyz`.

**Found by** a drill before 1.0.0, which [mended it for small stores only](../old-disks.md#ready-with-a-bad-block-unread).

**How it showed.** A node was ready after 10 s of searching for bad blocks, which covers 2.5 GiB at most. An operator who then took another disk away could meet the damage with only one sound copy left.

**Cause.** We had bounded the wait, for the sake of rolling restarts.

**Fix.** The first search hurries to its end. `/readyz`, `status`, `settled` and the deletion of set-aside data all wait for it.

**The exception.** If over half of all nodes are searching at once, as after a loss of power, `/readyz` stops waiting after 10 s, and the node logs a warning.
A load balancer would otherwise have no node for as long as the search takes. The other three wait even then, and they are what to go by before a disk is taken away.

**Cost.** A restarted node is not ready until it has read its whole store: at 256 MiB a second, 7 minutes for 100 GiB. It serves meanwhile. A rolling restart of large nodes should go a zone at a time.
The search reads as fast as the disk and the budget for background work allow. What that costs writes on a large, loaded node has not been measured.

**Test.** `TestStoreIsNotCheckedBeforeItsTablesAreRead` in `internal/storage/store`, `TestStatusAndTheListAgreeOnWhatIsSafe` in `internal/control/admin`, and `TestOneZoneThatSearchesIsNotExcused` in `internal/node`.
