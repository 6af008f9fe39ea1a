# unconfirmed-refusal-called-invalid

**State.** Fixed.

**Found by** reading, in an independent test of the fixes to the Java, Python and TypeScript libraries.

**How it showed.** A proxy garbled one copy of a sound write, and the copy that was to confirm the refusal got no answer. The write ended as `INVALID`, and an outbox dropped it.

**Cause.** Silence was taken for a second refusal.

**Fix.** Only a second `INVALID` gives that outcome. Else the write, which its cancel has shut out, is `NOT_APPLIED` with `NEVER_ARRIVED`, and an outbox issues it again.

**Cost.** None.

**Test.** The conformance cases `outbox-garbled` and `garbled-write-applies`.
