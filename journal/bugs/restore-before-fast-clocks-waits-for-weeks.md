# restore-before-fast-clocks-waits-for-weeks

**State.** Fixed. It came with the first fix of [restore-of-mended-clocks](restore-of-mended-clocks.md), and was never released.

**Found by** an independent test of that fix.

**How it showed.** A cluster once starts on clocks that are 30 days fast. A restore to a time before that, with `--beside-old`, waits for 30 days.

**Cause.** The wait had no bound if the latest cut was in the future, as the time jumps to that. An earlier cut moves no time.

**Fix.** A wait of over an hour is refused before the cluster is changed, and `--was-ahead` decides. A rehearsal gives `--was-ahead 0s`: to let `--beside-old` imply that [was a mistake](beside-old-drops-the-fence.md).

**Cost.** To replace the cluster from such a cut, the operator must choose. The old ids really are 30 days ahead, so either the new cluster waits, or it starts on clocks as fast, or `--was-ahead 0s` leaves them unfenced: a copy that comes in 30 days could then apply.

**Test.** `TestARestoreToBeforeFastClocksDoesNotWaitForWeeks` in `internal/control/backup`.
