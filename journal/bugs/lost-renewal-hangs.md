# lost-renewal-hangs

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** RenewToken "must return once ctx ends", but the context that it gets has no deadline, and a lock that every dial
needs is held meanwhile. So if the answer to one renewal is lost, the client never dials or renews again, although the
cluster and the token service are both well. An outbox shows no Trouble.

**Cause.** `RenewToken` got a context with no deadline, and every other dial waited for it.

**Fix.** It gets 20 s. A renewal that fails shows in `Client.Trouble`, and so in the outbox's status.

**Cost.** A token service must answer within 20 s.

**Test.** `TestARenewalWhoseAnswerIsLostIsTriedAgain` in `client`.
