# late-retry-starves-writes

**State.** Fixed.

**Found by** looking for [old-lookup-starves-writes](old-lookup-starves-writes.md) elsewhere.

**How it showed.** In a test of admission alone: beside a busy reader, one write with a seq of ten minutes ago waits for a round. From then on every read goes before every fresh write.

**Cause.** A read borrowed the rank of the oldest call that waited, also from another read. So an old rank was handed on long after its write had gone.

**Fix.** A read borrows only from a write that is waiting now.

**Cost.** None known.

**Test.** `TestALateRetryPutsNoFloodOfReadsAheadOfWrites` in `admission`.
