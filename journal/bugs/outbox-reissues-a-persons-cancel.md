# outbox-reissues-a-persons-cancel

**State.** Fixed.

**Found by** an independent test of the clients. [An earlier fix](outbox-drops-a-write-it-cancelled.md) widened it from one call to a device's whole absence.

**How it showed.** A gateway garbled one copy of a write, and the Java, Python or TypeScript outbox was killed before its own cancel arrived. A person cancelled the id, and was told `CANCELLED`.
At its next start the outbox issued the write again, and $40 was collected.

**Cause.** The outbox's note said that it meant to cancel the id, and not that its cancel came first. Both cancels leave the same record.

**Fix.** The outbox first cancels the next `seq` of the write's identity, which no write has. That shuts the id out as `SUPERSEDED`, unless it has a record already. So `CANCELLED` is always someone else's, and ends the write.
The note now says only that the next `seq` is used up. That record may be the identity's latest, so a restored outbox that finds a cancel looks at the `seq` before it too.

**Cost.** One more cancel for a write that gets `INVALID`, and a look-up or two for each write that a restored outbox recalls.
A person whose cancel comes after the outbox's is told `SUPERSEDED`, which speaks of that id alone, as `NEVER_ARRIVED` does: the write gets a new one.

**Test.** The conformance cases `outbox-cancelled-by-a-person` and `outbox-garbled`.
