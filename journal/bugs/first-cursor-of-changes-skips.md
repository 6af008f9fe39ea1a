# first-cursor-of-changes-skips

**State.** Open for a log that has been trimmed. Fixed for one that still has its first entry.

**Found by** an independent test of the clients.

**How it showed.** A young cluster had all its changes. A consumer saved its first page's cursor, and was away while they aged out. The shards that had had no turn went on later, with no `TRIMMED` and no `lost`.

**Cause.** A start from `oldest` was settled only at each shard's first turn, so that it would not [race the trimming](oldest-races-the-trimming.md).

**Fix.** A log that still has its first entry gives an exact place in the first pass. One that has been trimmed is still settled at its turn: its start is arbitrary anyway, and a slow consumer could otherwise never begin.

**What is left.** In a trimmed log, the changes that age out between the consumer's start and a shard's first turn are skipped, and nothing says so. All are from before the start: once a later one goes, it is told `TRIMMED`.
Exact places at once would mend that, but a consumer would then have a minute for its first turn of all shards, at about a page each. One that fills a slow table could never begin. That was not built or measured.

**Cost.** The first pass searches each shard's log, unless the first 32 of a node have all been trimmed. A consumer that starts just before a cluster first trims may get `TRIMMED`.

**Test.** `TestTheFirstCursorOfAWholeLogSkipsNothing`. `test/known/first-cursor-of-changes-skips` shows the rest.
