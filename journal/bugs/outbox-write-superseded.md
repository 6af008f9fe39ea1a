# outbox-write-superseded

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A program gives its Client to an Outbox, and also calls client.write, as the READMEs show. There is no fault.
The outbox takes an id, lets go of the client's turn while it saves that, and then sends. A direct write to the same
shard slips in between with a later seq, so the queued write is SUPERSEDED. The outbox takes that for final, and
drops a write that has no condition and that nobody cancelled.

**Cause**, by the lines of 1.0.0. The outbox takes an id, lets go of the client's turn while it saves it, and then sends; a direct write takes a later seq of the same identity and goes first.
clients/python/waybill/outbox.py:115-117; clients/java/.../Outbox.java:138-141; clients/typescript/src/outbox.ts:117-120 (there newID is not even in turn: client.ts:58).
SUPERSEDED is then stored as final (outbox.py:120, Outbox.java:145, outbox.ts:124), although it proves that the write never applied. docs/clients/outbox.md gives only a failed condition or a cancel as reasons for "not applied".

**Fix.** The outbox no longer shares the client's identity or its turn: each queued write has [an identity of its own](outbox-goes-back-in-time.md). `SUPERSEDED` proves that a write never applied, so it now gets a new id, which also saves one that 1.0.0 left in flight.

**Cost.** No order holds between queued and direct writes. None really did.

**Test.** `outbox-beside-writes` in `clients/conformance`.
