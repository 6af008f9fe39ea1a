# lapsed-token-drops-after

**State.** Open.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** Saved writes may be retried "all at once", because each names its predecessor. But when a token lapses, the library
forgets each refused write before it saves the next, so none of those names one. Retried all at once with a good token,
a later one arrives first and shuts out the earlier ones, which get SUPERSEDED and can no longer apply in their place.

**Cause**, by the lines of 1.0.0. client/session/receive.go:81 and 119-120 treat INVALID/UNAUTHENTICATED as final and `forget` the write, although client/request.go:143 reports it as unknown. So it is not kept in its lane as other unknown writes are (lifecycle.go:207), and the next write's `After()` (request.go:166) is 0. GiveUpAll goes newest first for just this reason (lifecycle.go:181).

**Fix.** None has been tried yet.

**Test.** `test/known/lapsed-token-drops-after`, which is expected to fail.
