# expiry-of-long-histories

**State.** Open.

**Found by** an independent test of the store, after 1.0.0.

**How it showed.** Half a million parcels with 33 events each reach their time to live together, as a day's deliveries would, or any after an outage.
Each erasure leaves a range tombstone in one table of the checkpoint. That block is too large for the block cache, and the next
checkpoint reads and checks it again for every record that it erases. It outlasts the store's buffers, and all three nodes
then refuse every write for minutes. There is no fault, and all settings are the defaults but --retained-log.
With CONTROL=1 each parcel has 32 events, which a head lists by itself, so that no tombstone is needed.

**Cause**, by the lines of 1.0.0. each erasure adds a range tombstone (store/expiry.go:94-95, batch.go:249, 255), hundreds of thousands in one table's one block. For every record of the next checkpoint,
`lookBack` (expiry.go:59-70) opens a new iterator and `removeLate` (expiry.go:101-103) seeks the lists, which reads and checks that block again, as it does not fit the block cache.
The checkpoint takes minutes, the tape passes 3 x CheckpointSize (core/standing.go:73-74), and admission takes nothing. The patrol backs off only once the node is congested (owner/expiry.go:44).

**Fix.** None has been tried yet.

**Test.** `test/known/expiry-of-long-histories`, which is expected to fail.
