// Package longlog keeps the committed entries of a node's shards for days, and reads them from any index.
// Followers that were away, backups and the stream of changes all read it. None of them holds it back.
// The package starts no goroutines and reads no clock, so the simulator runs it as it is.
//
// # Layout
//
// An applied entry is copied to a tape in memory (tape.go). At each checkpoint the tape is grouped by
// shard into blocks (block.go), and written as one volume (volume.go, flush.go). A volume is never
// changed, and is deleted whole (trim.go). Volumes are numbered, and form a series (series.go).
// A copy of a shard brings its log along, which becomes a series of its own (copy.go).
//
// In format 9 the entries come in the coding that the shared log has given them (coding.go), and a volume leaves
// out the texts that the same checkpoint has written to the store (borrow.go). Readers always get plain, whole entries.
//
//	manifest             the ends of each series, and a few numbers for each shard
//	0-17.vol, 0-18.vol   the node's own series
//	0-18.texts           in format 9, a hard link to the event file that has the texts of that volume's events
//	copies/5-1.vol       the first volume that came with some shard
//
// Nothing in memory or in the manifest lists the volumes. They find each other: see series.
//
// # Rules
//
//  1. The store decides what a replica has applied. The log is made durable before the store is, at
//     a checkpoint and at a replacement. Open undoes whatever the store did not follow (open.go).
//  2. A block names its shard, its generation and the entry before it, under a checksum. So damage
//     shows as a gap, which a reader is told of as Gone. It is never an error, and never stops the node.
//     The node then fills the gap from another replica (mend.go). An error that may pass is no damage, and shows no gap.
//  3. Age is counted by a clock that only Advance moves. So no wrong wall clock deletes anything,
//     and the time that a node is stopped does not count. A copy carries its entries' ages.
//  4. The log gives way. Its oldest volumes go when it is over its size, or the disk is nearly full.
//     For the disk it keeps those that would free little, since the store still has their texts (room.go).
package longlog
