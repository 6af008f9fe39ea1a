# overtaken-restore-leaves-its-settings

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A restore that another had taken over still set its own cut's `keep-outcomes` of 2m. The winner took that for an operator's choice, and outcomes were dropped a week early. A restore that was interrupted just before it opened left the same.

**Cause.** The verb sent the settings as plain edits, and only the next step looked whose restore it was.

**Fix.** The edit that opens the cluster also sets them (`admin/restore_settings.go`).

**Cost.** None. `replicas` must still be raised before the shards are sent, so a restore that fails can leave that higher.

**Test.** `TestARestoreThatDoesNotOpenLeavesNoSetting` in `test`.
