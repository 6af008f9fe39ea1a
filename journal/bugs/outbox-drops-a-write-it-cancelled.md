# outbox-drops-a-write-it-cancelled

**State.** Fixed.

**Found by** reading, in an independent test of the clients. It was what [unconfirmed-refusal-called-invalid](unconfirmed-refusal-called-invalid.md) had left.

**How it showed.** A gateway garbled one copy of a sound write, so the Java, Python or TypeScript outbox cancelled its id, meaning to issue it again. Then the program was killed,
or the link failed for over 30 s. The write ended as `CANCELLED`, as if by a person's decision, and $40 was never collected.

**Cause.** That the cancel was the outbox's own was known only inside one call.

**Fix.** The outbox notes it in the write's entry, on disk, before the cancel leaves. With that note `CANCELLED` allows a new id, and the note goes with the old one.
Go's outbox needs none: the stream's checksum keeps a garbled copy from being `INVALID`.

**Cost.** One more commit for a write that gets `INVALID`. The cluster does not say whose cancel came first, so a person's cancel of that same id is taken for the outbox's, as it already was within the call.

**Test.** The conformance case `outbox-cancels-its-own`.
