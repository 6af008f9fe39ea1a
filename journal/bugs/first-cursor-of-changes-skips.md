# first-cursor-of-changes-skips

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A consumer saved its first page's cursor, and was away while changes aged out. The shards that had had no turn went on later, with no `TRIMMED` and no `lost`.

**Cause.** A start from `oldest` was settled only at each shard's first turn, so that it would not [race the trimming](oldest-races-the-trimming.md).

**Fix.** [All places are fixed at the start, and the first rounds are short](../oldest-and-trimmed.md#when-a-start-is-fixed). That page has the cost. A first fix did so only for logs that still had their first entry.

**Tests.** `TestTheFirstCursorSkipsNothing`, `TestAStartOfManyShardsIsNotLeftOpen` and `TestASlowConsumerGetsAwayFromTheTrimming`.
