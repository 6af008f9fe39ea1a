# retry-passes-unknown-retry

**State.** Fixed.

**Found by** an independent test of the clients, by reading. 1.0.0 has it too.

**How it showed.** In Java, Python and TypeScript, a program that saves its ids retried two writes to one parcel after a restart, in order. They were of two identities. The link was down for the first, which ended as unknown.
The second applied, and the first did so at its next retry: "delivered" became "out_for_delivery".

**Cause.** Only making an id shut out the unknown writes of other identities, and a retry makes none. It is what was left of [threads-write-out-of-order](threads-write-out-of-order.md).

**Fix.** A retry first cancels the unknown writes to its key that are earlier, and of another identity. Earlier goes by `seq`, but that an id from the future is earlier than one which is not. If the cancel gets no answer, the retry ends as unknown too.

**Cost.** Such a retry takes a request more, and the earlier write may end as `CANCELLED`. A client knows only of the unknown writes that it was itself given, so a forked child knows none of its parent's.

**Test.** `retries-keep-order` in `clients/conformance`.
