# many-trimmed-histories

**State.** Open.

**Found by** an independent test of the store, after 1.0.0.

**How it showed.** 60,000 records each have a history of over 32 events, and every write appends one event and trims the older ones.
Each trim leaves a range tombstone in one table of the checkpoint. Once that table's block of tombstones is too large for
the block cache, the next checkpoint reads and checks the whole block again for every record that it trims. It then outlasts
the store's buffers, and all three nodes refuse every write for minutes. There is no fault.
With CONTROL=1 the same writes have no trim. (With MEMORY=2GiB, the default of a node, it takes RECORDS=200000 RATE=12000.)

**Cause**, by the lines of 1.0.0. each trim that passes a late stretch leaves a range tombstone (store/batch.go:249, 255), all in one table, and so in one Pebble block of several MB.
`lookBack` (store/expiry.go:59-70) clones a fresh iterator for every record, and `removeLate` (expiry.go:101-103) seeks the lists with it. When those blocks do not fit a shard
of the block cache (`--memory`/32, node/memory.go:38), every such seek reads and checks them all again. The checkpoint takes minutes, the tape passes 3 x CheckpointSize
(core/standing.go:73-74), and admission takes nothing. The late checkpoint's table has still more tombstones.

**Fix.** None has been tried yet.

**Test.** `test/known/many-trimmed-histories`, which is expected to fail.
