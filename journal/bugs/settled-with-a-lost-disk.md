# settled-with-a-lost-disk

**State.** Open.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** operations.md: "A lost disk counts as one of a shard's failures until `waybill shard list --json` shows the shard as
`settled`." But every shard is shown as settled from the moment that a node dies until its owners are in contact with
its new disk. So whoever replaces disks one at a time by that rule (stop, empty, start, wait for `settled`, next) is
waved on at once, and destroys every copy. CONTROL=1 also waits for the node's /readyz.

**Cause**, by the lines of 1.0.0. internal/engine/membership/plan.go:41 `Wanted` takes a member on a node that is not live (disk 0) for present, so `Plan` says Settled.
internal/control/admin/look.go:111 prints `seen.Settled(i)` alone. `Survey.Whole` (survey.go:135), backup.go:53 and restore.go:186 add the missing
test, `Holders(i) == len(Voters)`; the list that operators are told to watch does not.

**Fix.** None has been tried yet.

**Test.** `test/known/settled-with-a-lost-disk`, which is expected to fail.
