# worker-takes-over-badly

**State.** Fixed.

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** Only in its tests. A standby of `backup --follow` ended if the destination failed just as it took over. And a worker of a single job called it saved by a manifest whose writer had died before it confirmed that.

**Cause.** A standby's first reading was taken for a start, at which a bad destination is an operator's mistake. The manifest was only looked for.

**Fix.** A worker that has stood by tries again, and one that finds a manifest confirms it.

**Cost.** One look at the size of each object.

**Test.** `TestAStandbyThatTakesOverWaitsForItsDestination` and `TestAJobIsNotSavedByAManifestThatLacksItsObjects` in `backup`.
