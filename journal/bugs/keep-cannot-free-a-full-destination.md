# keep-cannot-free-a-full-destination

**State.** Fixed.

**Found by** an independent test of the operator's tools, after 1.0.0.

**How it showed.** `backup --follow` had filled its destination. Started again with a lower `--keep`, it dropped nothing and failed.

**Cause.** Objects were dropped only once a manifest had given them up, and a full destination takes no manifest. The tool also ended at its first failed write.

**Fix.** While the destination refuses writes, what is older than `--keep` is dropped at once. A run that finds earlier cuts waits for its destination, as one that has saved a cut does.

**Cost.** `verify` misses the dropped objects until the next manifest is written.

**Test.** `TestLoweringKeepFreesAFullDestination` in `test`.
