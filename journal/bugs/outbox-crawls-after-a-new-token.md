# outbox-crawls-after-a-new-token

**State.** Fixed.

**Found by** an independent test of the fix of [dead-shards-stop-go-outbox](dead-shards-stop-go-outbox.md). No release had it.

**How it showed.** After a token had been refused for minutes, 3,000 writes took 130 s to go out with a good one, and the old refusal kept coming back as the trouble.

**Cause.** A write whose look-up was refused waited for a seat on the bench, and only then reported that, and paused there.

**Fix.** It reports at once, and pauses in no seat.

**Cost.** While a token is refused, each shard's first write tries about every 20 s.

**Test.** The outbox's transcript `refused-token`. It has no seats any more.
