# healthy-while-fenced

**State.** Fixed.

**Found by** an independent test of readiness, after 1.0.0.

**How it showed.** After `shard recover --accept-loss` a shard refuses every read and write until its fence has passed: about a minute
with the default window. All that time `status` exits 0 with "healthy", and every node's /readyz gives 200.

**Cause.** `status` and readiness looked only at a restore's fence, which is in the map. A recovery's is in each shard.

**Fix.** An owner reports whether it answers clients, by the very test that it applies to their calls. A node is not ready while one of its shards is fenced.

**Cost.** The nodes of a recovered shard fail `/readyz` for that minute, as they did while it had no owner.

**Test.** `TestFencedShardDoesNotCountAsServing` in the simulator, and `TestStatusAndTheListAgreeOnWhatIsSafe` in `internal/control/admin`.
