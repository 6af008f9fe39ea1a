# old-follow-spoils-its-series

**State.** Fixed.

**Found by** an independent test of time and the upgrade, before format 5 was released.

**How it showed.** A `backup --follow` of 1.1.0 was left running through the upgrade. It rode out the outage, and went on to report saved cuts.
The new program then refused that series in `backup verify`, `backup --follow` and `restore`.

**Cause.** Only the verb checked which program the nodes run, and only the new verb. The old one copied the format's number from the nodes' answers, without the revision that it does not know.

**Fix.** A request for a shard's data names its program's protocol, and nodes refuse any other, except for an export. The old follow now exits and says why. The new one goes on from its last cut.

**Test.** `TestABackupOfAnOlderProgramGetsNoData` in `test`.
