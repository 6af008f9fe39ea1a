# timeless-node-says-waiting

**State.** Fixed.

**Found by** an independent check of a record of clients' requests, which also gave the fix.

**How it showed.** Three nodes of five were paused, so the other two lost the time. Over half of 48 answers were `UNKNOWN` with the cause `WAITING` and no `now`, where the manual promises `NOT_SERVING`. No outcome was wrong.

**Cause.** An owner without the time leaves `now` out of every `UNKNOWN`. [The earlier fix](woken-node-refuses-without-the-time.md) renamed only two causes.

**Fix.** The port renames every `UNKNOWN` that lacks the time (`server/http.go`), so the client tries another node. The stream and batches still give the owner's cause, with no `now`.

**Test.** `TestANodeWithoutTheTimeBlamesItself` in `internal/transport/server`.
