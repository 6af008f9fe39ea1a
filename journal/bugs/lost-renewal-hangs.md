# lost-renewal-hangs

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** RenewToken "must return once ctx ends", but the context that it gets has no deadline, and a lock that every dial
needs is held meanwhile. So if the answer to one renewal is lost, the client never dials or renews again, although the
cluster and the token service are both well. An outbox shows no Trouble.

**Cause**, by the lines of 1.0.0. client/dial.go:39 makes the dial's context with no deadline, and client/token.go:42 passes it to RenewToken while holding `dialer.mu`. Every other dial blocks on that mutex (token.go:17). The context ends only when another dial succeeds or at Close, so never. The socket and the handshake each have 5 s; only the renewal has none.

**Fix.** None has been tried yet.

**Test.** `test/known/lost-renewal-hangs`, which is expected to fail.
