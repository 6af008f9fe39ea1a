# drill-passes-without-its-fault

**State.** Fixed.

**Found by** [an independent test](../runs/settings-and-stale-reads.md).

**How it showed.** `waybill drill --faults replicas` made no fault, and passed.

**Cause.** A fault is drawn only if it fits in the time that is left, and this one takes twice the default duration.

**Fix.** A named fault that is no shorter than the drill is refused. Among several, one may still not get its turn: the report lists those that were made.

**Test.** `TestAFaultThatCouldNeverBeMadeIsRefused`.
