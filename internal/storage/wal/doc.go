// Package wal is a node's one append-only log, shared by all of its shards so
// that one disk sync serves them all. Records are opaque. The package starts no
// goroutines and reads no clock, and all its files go through a vfs.FS.
//
// The log is a stream of batches, one for each Sync, and a position is an
// offset in that stream. The stream is cut between batches into numbered
// segment files:
//
//	0000000000000007-0000000018000000.first
//	                         empty; segments 1 to 6 were dropped, and 7 starts there
//	0000000000000007.log     header, batch, batch, ..., stale bytes
//	0000000000000008.log     header, batch, stale bytes
//	0000000000000009.log     header, stale bytes: a spare
//
// Dropped segments come back as spares, because overwriting a file's blocks
// leaves a sync no metadata to write.
//
// Recovery rests on three rules:
//
//  1. A batch is written only once the batch before it is durable. So only the
//     last batch can be torn, and a bad batch with any batch after it is damage.
//  2. A batch counts only if it carries its segment's salt, and a file gets a
//     new salt whenever it becomes a spare. So stale bytes are never a batch.
//  3. After Open, writing goes on in a spare. So nothing is ever written next
//     to the remains of a torn batch.
package wal
