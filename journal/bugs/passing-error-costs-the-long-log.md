# passing-error-costs-the-long-log

**State.** Fixed.

**Found by** [an independent reading](../runs/fix-tests.md), and the last two ways while fixing the first. They were shown in tests of the long log, and not on real nodes.

**How it showed.** While volumes could not be read, as for `EMFILE` or storage that is away:

- A copy of a shard ended well without its old log, which a move then dropped.
- A reader was told that entries were gone. If no other replica had them, a consumer was told of a loss.
- Once the oldest volume was due, all were deleted, as one that can't be read takes on the age of the one before.

**Cause.** The long log took every error of a read for damage.

**Fix.** An error that says nothing of the file shows no gap (`mayPass` in `longlog/volume.go`). The copy fails and is tried again, the reader asks elsewhere or later, and the trimming fails.
Those errors are named one by one. Any other still counts as damage, or one file with the wrong permissions would stop all copies for good.

**Cost.** A trimming that fails restarts the node, as one that can't save the manifest already did.

**Tests.** `TestAnErrorThatPassesIsNoGap` and `TestAnErrorThatPassesMakesNoVolumeOlder` in `storage/longlog`.
