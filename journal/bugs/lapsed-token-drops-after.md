# lapsed-token-drops-after

**State.** Fixed.

**Found by** an independent test of the Go library, after 1.0.0.

**How it showed.** Saved writes may be retried "all at once", because each names its predecessor. But when a token lapses, the library
forgets each refused write before it saves the next, so none of those names one. Retried all at once with a good token,
a later one arrives first and shuts out the earlier ones, which get SUPERSEDED and can no longer apply in their place.

**Cause.** The session took `UNAUTHENTICATED` as final and forgot the write, although the caller heard that it was unknown.

**Fix.** Such a write keeps its place in its lane, as any other whose outcome is unknown. The refusal is no sample of the time either, so no id is made from it.

**Cost.** None.

**Test.** `TestWritesThatALapsedTokenLeftOpenNameTheirPredecessors` in `client`.
