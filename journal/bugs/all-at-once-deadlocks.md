# all-at-once-deadlocks

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** Saved writes may be retried "in the order of their Seq, or all at once". But if there are more than MaxInFlight, the
places go to whichever came first, and those wait for predecessors that lie in the same client's queue and get no place.
A few end in ErrUnknown. The others wait behind those, and so does every other call of the client.

**Cause**, by the lines of 1.0.0. client/session/lifecycle.go:94-97 admits calls in order of arrival, and only then do they join their lane by seq (lane.go:85). So the 256 places go to writes whose predecessors are still queued. A lane's head gets WAITING three times and is given up (retry.go:78), but stays as its head; calls that wait `behind` (send.go:103) are not sent, count no WAITING, and keep their places.

**Fix.** None has been tried yet.

**Test.** `test/known/all-at-once-deadlocks`, which is expected to fail.
