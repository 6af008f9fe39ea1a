# rolling-upgrade-loses-writes

**State.** Fixed in part: no upgrade can roll from 1.0.0 any more. To stop one of its nodes under load still meets it, as the fault is in the program that is being replaced.

**Verdict** of [the independent check](../proofs.md). The two histories hold. Only the program of 1.0.0 runs until the write is lost, so no later format or message can take part.

**Found by** an independent test of the operator's tools.

**How it showed.** The upgrade from 1.0.0 was done as the documents then said, node by node, under load and with no fault. Three acknowledged "collect $40" totalled $80, for good, in 8 of 20 parcels, in 5 runs of 5.

**Cause.** [same-size-patch-is-lost](same-size-patch-is-lost.md), in 1.0.0. It takes a change of owner, and a node of 1.0.0 that is stopped hands its shards to others of 1.0.0.

**Fix.** The new program can do nothing, as none of it runs yet at that first stop. So [the upgrade from 1.0.0](../../docs/operators/upgrade.md#from-an-earlier-version) now keeps clients away, stops all nodes, and starts all with the new program.
That lost nothing in 7 runs of an independent test, one of them under steady load.
Since format 5, the new program [refuses to run beside an old one](../upgrades.md#the-one-upgrade-that-stops-all-nodes), so a roll stalls at its first node. The package and the chart refuse before that, while an old node runs.

**Cost.** That upgrade is an outage, of a few seconds with small stores.

**No more is possible.** These two histories are the same until the write is lost: a node of 1.0.0 is stopped to be upgraded, and one is stopped to be restarted. Only 1.0.0 has run in either.

**Test.** `test/known/rolling-upgrade-loses-writes`, which is expected to fail: it stops one node by hand, and sees the roll stall. With `CONTROL=1` it takes the documented way, and passes.
`TestUpgradeWaitsForAllNodesAndChangesNothingMeanwhile` in `test`, and in `deploy/release` `TestPackageReplacesAnOldNodeOnlyOnceThatIsStopped` and `TestChartReplacesOldPodsOnlyOnceAllAreGone`.
