# follow-never-cuts-again

**State.** Fixed.

**Found by** an independent test of the operator's tools, after 1.0.0.

**How it showed.** With an `--interval` in which nodes log more than they retain, `--follow` copied the cluster over and over, and completed no cut.

**Cause.** While it waited for new images, the tool slept for a whole interval. By then the log that follows them was gone too.

**Fix.** Until there is a cut again it reads the log every 0.4 s, as it does before its first.

**Cost.** None.

**Test.** `TestTheLogIsReadOftenWhileNewImagesHoldUpTheCut` in `control/backup`.
