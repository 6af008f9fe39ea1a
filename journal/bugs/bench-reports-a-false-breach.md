# `bench` reported a breach of order that was none

**Found** once, in a run whose machine had been paused. Its message was not kept.

**Cause.** `CheckOrder` took a higher `seq` for a later write. But a client that finds cluster time over 10 s behind its last `seq` takes a new identity, whose seqs are lower.
Its next add to a counter then left a higher total under a lower `seq`, which is right, and was reported.

**Shown.** `TestANewIdentityIsNoBreachOfOrder` sets back the time of a store that is right by construction. The old check reported 12 breaches in 3 s.
Judged by the order in which the writes were handed to the library, the same load has none. Stopping the load and all nodes of 1.1.0 for 20 s with SIGSTOP did not bring it about:
the monotonic clocks run on then, so the client's estimate stays right. That the first report had this cause is therefore inferred.

**Fix.** Within an identity the check goes by `seq`, as before. Between two it goes by when each write was issued, so it now also catches a new identity's write that overtakes an old one's. The message names both identities.
