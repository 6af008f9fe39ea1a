# damaged-backup-hides-sound-one

**State.** Fixed.

**Found by** an independent test of the operator's tools, after 1.0.0.

**How it showed.** A single backup's manifest was damaged. `restore --at` then refused every time before it, though the sound series of `--follow` held them.

**Cause.** A restore stopped at the first series that was late enough, also if that was broken.

**Fix.** It goes on to any other series that holds the same time, whether a manifest or an object fails.

**Cost.** None.

**Test.** `TestADamagedSeriesHidesNoOther` in `archive`, for a manifest.
