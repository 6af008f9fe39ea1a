# accusation-outlives-its-copy

**State.** Open.

**Found by** an independent test of the fix of [copy-of-a-stopped-node-condemns-sound-ones](copy-of-a-stopped-node-condemns-sound-ones.md), which caused it. No release has it.

**How it showed.** n3 runs on a rehearsal's directory, and the sound n1 is restarted and waits. The operator stops the copy. n1 waits on, and `do-without n3` is no help.

**Cause.** A node that is accused as it starts takes no part, and only a later packet of the accuser's ends that (`core/doubt.go`).

**Fix.** None has been tried yet. Restart the node that waits, once the copy is stopped.

**Test.** `test/known/accusation-outlives-its-copy`, which is expected to fail.
