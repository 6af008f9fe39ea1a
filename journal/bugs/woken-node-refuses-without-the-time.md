# woken-node-refuses-without-the-time

**State.** Fixed.

**Found by** `TestShortDrill/plain`, once in CI.

**How it showed.** Just after a pause of 4.4 s, a node gave eight writes `UNKNOWN` without `now`, with the cause `NO_OWNER`. Only `NOT_SERVING` may lack the time.

**Cause.** Calls had waited their whole time during the pause, so their shards counted as stuck. The node had not yet regained the time. The port renamed only `TIMED_OUT` in that case.

**Fix.** It renames `NO_OWNER` too (`server/http.go`). The answer keeps `stuck`, so the libraries act on it as before.

**Test.** `TestANodeWithoutTheTimeBlamesItself` in `internal/transport/server`.
