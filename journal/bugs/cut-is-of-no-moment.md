# cut-is-of-no-moment

**State.** Open.

**Found by** an independent test of backups, after 1.0.0.

**How it showed.** A client waits for the acknowledgement of a write, and only then sends its next, to another shard. Each owner stamps its
write with its own idea of cluster time, so the second can be logged before the first. A cut between the two stamps
restores the second write without the first, which is a state that the cluster was never in.
The only fault is that n3 stalls for half a second now and then, which is too short for a failover. PAUSE=0 leaves that out.

**Cause**, by the lines of 1.0.0. a cut is "all entries with a shard time up to T" (internal/control/backup/take.go:244, archive/plan.go:147), and each owner stamps entries with its own cluster time, read when its round
or its open entry began (internal/engine/owner/pending.go:73, internal/node/rounds.go:48). Only follow-ups carry time from shard to shard (`notBefore`); a client's own order does not.
Here B's stamp is even earlier than B's own `seq`, which the client took after A's acknowledgement. So logging no write before its seq (within the grace), with libraries that make seq from the last `now`, would close most of it.

**Fix.** None has been tried yet.

**Test.** `test/known/cut-is-of-no-moment`, which is expected to fail.
