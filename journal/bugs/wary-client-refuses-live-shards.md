# wary-client-refuses-live-shards

**State.** Fixed. It was in no release.

**Found by** an independent test of the fixes to the clients.

**How it showed.** One shard lacked its majority for 14 s. Minutes later, on a sound cluster, a Python client whose link held 2% of requests for 0.5 s still ended 5% of its writes as `NOT_SENT`. They had no deadline.

**Cause.** After the fix for [dead-shard-holds-up-calls](dead-shard-holds-up-calls.md), a client was wary for a minute once a call had made way. It then took one slow look-up for a dead shard, and each refusal renewed the minute. Java and TypeScript had the same code.

**Fix.** That fix is undone in all three. A client no longer guesses from a delay that a shard is dead.

**Cost.** The older bug is open again.

**Test.** The conformance case `calls-to-a-dead-shard`, in which no call may make way.
