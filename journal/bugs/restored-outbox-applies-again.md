# restored-outbox-applies-again

**State.** Fixed.

**Found by** an independent test of the fixes to the Java, Python and TypeScript libraries.

**How it showed.** A restored outbox turned $40 into $80: on a device with another name, and after a forced recovery that lost nothing.

**Cause.** As in Go: see [restored-outbox-under-another-name](restored-outbox-under-another-name.md) and [restored-outbox-after-recovery](restored-outbox-after-recovery.md).

**Fix.** The file has a write's whole identity from its put on. If a look-up's `LOST` names a later record, the outbox retries that id.

**Cost.** A queued write needs a token for the name under which it was queued. With only another name's, the outbox waits and shows `FORBIDDEN`: it can't ask whether the write was sent.

**Test.** The conformance cases `outbox-restored-elsewhere` and `outbox-garbled-then-recovered`.
