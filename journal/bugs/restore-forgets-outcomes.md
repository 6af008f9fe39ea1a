# restore-forgets-outcomes

**State.** Fixed.

**Found by** an independent test of the operator's tools. 1.0.0 has it too.

**How it showed.** The new cluster had a shorter `--window` and `--keep-outcomes` than the old. Seconds after the restore, both the retry and the look-up of a write in the backup got `EXPIRED`. Nothing had warned of that.

**Cause.** A restore compared only the shards and the format. The new owners dropped outcomes by their own settings.

**Fix.** The verb refuses before it changes anything, and names the settings to found a cluster with (`backup/settings.go`). A restore is the only way to shorter ones, so `--forget-outcomes` lets it go on. It also says if the cluster has fewer `--replicas`.

**Cost.** A script that restores into such a cluster needs that flag.

**Test.** `TestARestoreForgetsOutcomesOnlyIfItIsToldTo` in `test`.
