# all-at-once-deadlocks

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** Saved writes may be retried "in the order of their Seq, or all at once". But if there are more than MaxInFlight, the
places go to whichever came first, and those wait for predecessors that lie in the same client's queue and get no place.
A few end in ErrUnknown. The others wait behind those, and so does every other call of the client.

**Cause.** Calls got their places in flight in order of arrival, so all of those could go to writes whose predecessors were still queued.

**Fix.** A retry joins its lane at once, where it is in order, and waits there for a place on a connection.

**Cost.** None.

**Test.** `TestMoreRetriesThanMayBeInFlightCanComeInAnyOrder` in `client`.
