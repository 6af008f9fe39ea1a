# retired-key-expires-an-absent-write

**State.** Open.

**Found by** an independent test of the operator's tools.

**How it shows.** A queued write gets its id, and its token's key is retired within the window. The device is offline until it has its next token, over `--keep-outcomes` later.
The write ends as `EXPIRED`, which is honest, and never applies. So it would after such an absence without any change of keys, but a revocation would have saved it.

**Cause.** A node has a [roll](revoked-token-expires-queued-write.md) made only when it refuses a name for a retired key.

**Not built.** A node that drops a key could cut off each of its writers that has shown no token of a kept key. A change of keys by the manual would then cost a roll in every shard for each idle device.

**Test.** `test/known/retired-key-expires-an-absent-write` is expected to fail.
