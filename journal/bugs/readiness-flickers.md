# readiness-flickers

**State.** Fixed.

**Found by** [a run on 120 machines](../runs/fleet-1.2.md).

**How it showed.** A node whose host withheld much of its CPU logged `not ready` and `ready` up to five times a second, for many seconds. A load balancer would have got either answer by chance.

**Cause.** The node was unready only while its latest heartbeat's rounds were late. One quick tenth of a second ended that.

**Fix.** It stays unready for 1.5 s after the last late one.

**Cost.** It is ready that much later. It forwards calls as soon as before.

**Test.** `TestReadinessDoesNotFlickerOnANodeThatLagsMostOfTheTime` in `internal/engine/liveness`.
