# restored-outbox-says-cancelled-for-invalid

**State.** Fixed.

**Found by** an independent test of the latest fixes. [An earlier fix](outbox-reissues-a-persons-cancel.md) caused it.

**How it showed.** A queued write ended as `INVALID`. From a backup made before that, the Java, Python or TypeScript outbox gave `CANCELLED`, though nobody else had cancelled.

**Cause.** The identity's only record is the outbox's own cancel, so the restored write took that id, and its `CANCELLED` passed for a person's.

**Fix.** After `CANCELLED` the second copy is still sent. If it is `INVALID` too, that is the result. A write that was `INVALID` only because a gateway garbled every copy [still ended as `CANCELLED`](restored-outbox-drops-a-write.md) once the gateway was mended.

**Cost.** One more copy, which can't apply. A malformed write that a person has cancelled ends as `INVALID`.

**It came back** with [claims](../outbox-claims.md), for an id that has left its window. That is only looked up, so no copy was refused. A device that died between its own cancel and the commit of the result was enough.
All four libraries now send one copy after a look-up that says `CANCELLED`, unless that write's copies have been getting no answer.

**Test.** The conformance case `outbox-restored-invalid`, and the story `own-cancel-forgotten`.
