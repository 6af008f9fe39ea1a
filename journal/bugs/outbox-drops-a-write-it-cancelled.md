# outbox-drops-a-write-it-cancelled

**State.** Fixed.

**Found by** reading, in an independent test of the clients. It was what [unconfirmed-refusal-called-invalid](unconfirmed-refusal-called-invalid.md) had left.

**How it showed.** A gateway garbled one copy of a sound write, so the Java, Python or TypeScript outbox cancelled its id, meaning to issue it again. Then the program was killed,
or the link failed for over 30 s. The write ended as `CANCELLED`, as if by a person's decision, and $40 was never collected.

**Cause.** That the cancel was the outbox's own was known only inside one call.

**Fix.** The outbox notes it in the write's entry, on disk, before the cancel leaves. At first `CANCELLED` allowed a new id with that note, which [overruled a person's cancel](outbox-reissues-a-persons-cancel.md). Now the outbox's own cancel leaves the id `SUPERSEDED`.
Go's outbox needs none: the stream's checksum keeps a garbled copy from being `INVALID`.

**Cost.** One more commit for a write that gets `INVALID`.

**Test.** The conformance case `outbox-garbled`.
