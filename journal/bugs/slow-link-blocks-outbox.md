# slow-link-blocks-outbox

**State.** Fixed.

**Found by** an independent test of the libraries, after 1.0.0.

**How it showed.** A scanner's uplink carries 40 kbit/s, as GPRS does. Its outbox holds a write with a signature of 60 KiB, and behind it one that collects $40.
The first needs 12 s to send, which a node allows (curl shows that here). The libraries give every attempt 10 s, whether bytes are moving or
not, and never more. So they send it again and again, it never ends, no write behind it is ever sent, and `trouble` shows nothing.
(Go doubles its patience, "so that a large write gets through in the end".)

**Cause**, by the lines of 1.0.0. Each attempt has a fixed 10 s that never grows, and does not count progress: clients/python/waybill/transport.py:16, :43; clients/java/.../Transport.java:28, :69; clients/typescript/src/transport.ts:15, :114.

**Fix.** The 10 s count from the last byte that moved. Buffers hide a request's progress, so once a large one has timed out, the next get another second for each 2,000 bytes. The node had the same flaw, with 30 s for a request and 10 s for an answer, and now allows as much. An outbox shows 30 s without an answer as trouble.

**Cost.** One wasted attempt on a slow link. A second silent node in a row costs a large write more than 10 s. A slow client holds a node's memory for longer.

**Test.** `slow-link` in `clients/conformance`. `TestLargestWriteAndAnswerGetThroughASlowLink` in `internal/transport/server`.
