# outage-stops-go-clients

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** All nodes were down for longer than the window, while a Go client or outbox had all its places in flight. It then sent no new write for an eighth of the outage: 25 s after 200 s.

**Cause.** Those ids get `RESTORING` while their age is in doubt, and only `EXPIRED` led to a look-up. The other three libraries looked up in their outboxes, and not in direct calls.

**Fix.** In Go, every other attempt at such an id is a look-up, if it is past its window. The call keeps its place in its lane, as the id may be still open. That includes writes whose callers have given up.
The others don't know the window. They look up after any `RESTORING`, and take that outcome only if one more copy gets `RESTORING` too. So a retry with other operations still gets `ID_REUSED` from a shard that has just begun to serve.

**Cost.** A backoff or two for each such id, of a second at most.

**Test.** `TestIDsWhoseAgeIsInDoubtAreLookedUp` and `TestAWriteThatIsStillOpenKeepsItsPlaceAfterALookUp` in `client`, and the conformance case `calls-after-an-outage`.
