# first-cursor-of-changes-skips

**State.** Fixed.

**Found by** an independent test of the clients.

**How it showed.** A young cluster had all its changes. A consumer saved its first page's cursor, and was away while they aged out. The shards that had had no turn went on later, with no `TRIMMED` and no `lost`.

**Cause.** A start from `oldest` was settled only at each shard's first turn, so that it would not [race the trimming](oldest-races-the-trimming.md).

**Fix.** A log that still has its first entry gives an exact place in the first pass. One that has been trimmed is still settled at its turn: its start is arbitrary anyway, and a slow consumer could otherwise never begin.

**Cost.** The first pass searches each shard's log, unless the first 32 of a node have all been trimmed. A consumer that starts just before a cluster first trims may get `TRIMMED`.

**Test.** `TestTheFirstCursorOfAWholeLogSkipsNothing`.
