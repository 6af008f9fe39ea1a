# waiting-read-outlasts-its-token

**State.** Fixed.

**Found by** [an independent test](../runs/pacing-and-tokens.md).

**What happens.** A read of a history that already waits gets an event that was written after `waybill token revoke` returned: 9 reads of 9, over the stream, HTTP and gRPC.
The manual says that a token ends on open streams within about 0.15 s. New requests are refused in that time, so each read gets one page at most.

**Cause.** By the code, a read waits for 2 s at a time. Its token is checked between those waits, and not when an event ends one. That would hold for an expired token too.

**Fix.** The token is checked again before the answer. A stream that has found its token ended gives no more histories.

**Test.** `TestAWaitingReadGetsNoEventOnceItsTokenIsRevoked` in `internal/transport/server`.
