# export-omits-put-off-records

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** Under 1.1.0 a jump of the time had put a record's deadline off. The cluster still served it after a backup's cut, and `export --from` that backup left it out and exited 0.

**Cause.** A restore owes such shards the skip that their manifest names. The export read their times as they stood.

**Fix.** The export adds that skip to times from below format 5. It costs nothing.

**Test.** `TestARestoreAndAnExportKeepWhatAClusterOfFormat4HadPutOff` in `test`.
