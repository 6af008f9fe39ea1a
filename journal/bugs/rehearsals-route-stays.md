# rehearsals-route-stays

**State.** Fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** A disk from a rehearsed recovery was started by mistake, and the operator decided and emptied it as the page says. Requests and follow-ups through nodes that did not own those shards then hung until a restart, while `status` said healthy.

**Cause.** A router keeps the owner of the latest term that it has heard of. A new generation's terms are beyond all of the old one's.

**Fix.** It takes no term of a generation that its map lacks (`route/router.go`). So it hands none on to clients either.

**Cost.** After a real recovery, a node forwards to the new owner only once it has the map. A Go client with `Direct` that has asked the rehearsal's own node may keep its hint; we have not tried that.

**Test.** `TestHintOfAGenerationThatTheMapLacksIsNotKept` in `internal/engine/route`.
