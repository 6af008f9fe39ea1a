# status-says-being-restored

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A cluster had once been restored, and lost two of three nodes. `status` said first that it was being restored, and to run `restore` again.

**Cause.** No node told the time, and a time of 0 is before any fence.

**Fix.** Without a time, only a restore that has not opened the cluster counts.

**Cost.** None.

**Test.** `TestARestoredClusterThatLosesTheTimeIsNotBeingRestored` in `admin`.
