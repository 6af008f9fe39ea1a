# settled-with-a-lost-disk

**State.** Fixed.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** operations.md: "A lost disk counts as one of a shard's failures until `waybill shard list --json` shows the shard as
`settled`." But every shard is shown as settled from the moment that a node dies until its owners are in contact with
its new disk. So whoever replaces disks one at a time by that rule (stop, empty, start, wait for `settled`, next) is
waved on at once, and destroys every copy.

**Cause.** An owner takes a member on a node that is out of reach for present, which is right for planning moves. `shard list` printed that flag alone, and `shard move` went by it.

**Fix.** `settled` now needs every voter to [count](../all-clear.md). The owner's flag is shown as `placed`, and `missing` names the voters that don't count.

**Cost.** `shard move` waits while one of the named nodes is down or behind, and says so.

**Test.** `TestLostDiskIsNotSettledUntilItIsMadeGood` in the simulator, and `TestStatusAndTheListAgreeOnWhatIsSafe` in `internal/control/admin`.
