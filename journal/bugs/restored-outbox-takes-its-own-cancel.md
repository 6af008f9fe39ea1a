# restored-outbox-takes-its-own-cancel

**State.** Fixed.

**Found by** an independent test of the latest fixes.

**How it showed.** After a forced recovery, one copy of a write was garbled, and it applied under a second id. From a backup, the Java, Python or TypeScript outbox gave `CANCELLED`.

**Cause.** The `position` of `LOST` is some later record, and was taken for the latest. It was the outbox's own cancel.

**Fix.** While the record is a cancel, the outbox looks on from the next `seq`. It bisects only after `SUPERSEDED`, as below the recovery's fence that would pass over a record. Go's outbox makes no such cancels.

**Cost.** One more look-up for a write that is recalled after a forced recovery, and two for each cancel.

**Test.** The conformance case `outbox-garbled`.
