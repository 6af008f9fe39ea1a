# retry-passes-one-that-gave-way

**State.** Fixed. It was in no release.

**Found by** an independent test of the fixes to the clients.

**How it showed.** Two saved writes to one key waited in a Python client, with no deadline, while their shard had no majority. A write to a live shard was between them.
The first ended as unknown, the second applied, and the first was `SUPERSEDED` for good.

**Cause.** The fix for [dead-shard-holds-up-calls](dead-shard-holds-up-calls.md) ended a stuck call to make way, and with it the new writes to its key, but not the retries. Java and TypeScript had the same code.

**Fix.** That fix is undone in all three. No call ends to make way.

**Cost.** The older bug is open again.

**Test.** The conformance case `calls-to-a-dead-shard`.
