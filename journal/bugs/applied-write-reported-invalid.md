# applied-write-reported-invalid

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A load balancer passes a write on, and the write applies. Before the answer is back the balancer is reloaded, and for three seconds it
speaks HTTP/2 to the nodes (the setting that gRPC on the same port needs). Then that is rolled back. A node answers any JSON
request over HTTP/2 with INVALID, MALFORMED. So the retry is INVALID, and so is the cancel that should find out whether an earlier copy applied.
The libraries take an INVALID cancel for a "no", and report "invalid: no copy applied" of a write that has applied.
The outbox makes that final, and then throws away each write behind it in the same way.

**Cause**, by the lines of 1.0.0. After an INVALID write the libraries cancel, and count an INVALID cancel as a "no": clients/python/waybill/client.py:116; clients/java/.../Client.java:123; clients/typescript/src/client.ts:132.
Go's outbox has it right, and keeps trying (client/outbox/deliver.go:91). The refusal carries `now`, so the clock stays fresh and each next write gets an id and the same end.

**Fix.** A cancel or a look-up that is `INVALID` leaves the write unknown, and an outbox keeps trying and shows it as trouble. If the cancel succeeds, the write is sent once more. It is invalid only if that is refused too. Otherwise the way was at fault, and an outbox gives it a new id.

**Cost.** An invalid write is sent twice. If a person cancels a queued write just as a proxy garbles it, it is issued again.

**Test.** `garbled-on-the-way` in `clients/conformance`.
