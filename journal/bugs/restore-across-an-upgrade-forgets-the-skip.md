# restore-across-an-upgrade-forgets-the-skip

**State.** Fixed.

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** Only in its test. A cluster of 1.1.0 that had put off its deadlines is upgraded under `backup --follow`. A restore to between its last cut and the upgrade lacked that skip, so records would expire early.

**Cause.** The skip was read from the first manifest after that time, and only 1.1.0 writes it.

**Fix.** A plan takes it from the latest of its manifests that has one.

**Cost.** None.

**Test.** `TestTheFirstCutAfterAnUpgradeKeepsTheOldClustersSkip` in `backup`.
