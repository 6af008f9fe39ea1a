// Package wal is a node's shared log: one append-only log for all of its shards,
// so that one disk sync serves them all. Records are opaque here; package raftlog
// fills them. The package starts no goroutines and reads no clock, and all its
// files go through a vfs.FS, so the simulator runs it as it is.
//
// # Why not a library
//
// A node syncs hundreds of times a second, for thousands of Raft groups. A key in
// Pebble for each entry cost eight times the processor time of a plain file. A
// lagging follower needs single entries from the middle of large records, so a
// position must lead to its bytes by arithmetic. And Raft needs more of recovery
// than a store does: the log must never come back shorter than it was synced
// without saying so, or the node would vote as if it had acknowledged nothing.
//
// # Layout
//
// Append copies a record into memory. Sync writes all that has gathered as one
// batch, with one write and one fdatasync. The log is the stream of those batches,
// and a position is an offset in it. The stream is cut, between batches, into
// numbered segment files:
//
//	0000000000000007-0000000018000000.first
//	                         empty; segments 1 to 6 were dropped, and 7 starts there
//	0000000000000007.log     header, batch, batch, ..., stale bytes
//	0000000000000008.log     header, batch, stale bytes
//	0000000000000009.log     header, stale bytes: a spare
//
// A segment has two layers. Its content is a header and batches (format.go). Its
// file holds that content in sectors, each with a checksum of its own (sector.go):
//
//	content   | header | batch header | length, record | length, record | batch header | ...
//	file      | 508 bytes of content, CRC | 508 bytes of content, CRC | ...
//
// Writes bypass the page cache, in whole blocks, so each repeats the content of the
// last block that was partly filled. In format 9 a large batch is padded, so that there is none.
// Dropped segments come back as spares (spare.go), because overwriting a file's blocks leaves a sync no metadata to write.
//
// # What it assumes of a disk
//
// A sector is written whole or not at all, and a write that was synced stays.
// Until the sync, the sectors of a write may reach the disk in any order. All else
// is damage: flipped bits, files cut short or missing, writes in the wrong place.
// A sector that the disk cannot return is damage, unless it has only stale bytes (unreadable.go).
//
// # Invariants
//
//  1. A batch is written only once the batch before it is durable. So only the
//     last batch can be torn, and a bad batch with any batch after it is damage.
//  2. A batch counts only if it carries its segment's salt, and a file gets a new
//     salt whenever it becomes a spare. So stale bytes are never a batch. On a real
//     disk the salt is secret, so a client's bytes are never one either.
//  3. After Open, writing goes on in a spare. So nothing is ever written next
//     to the remains of a torn batch, and two torn batches never make a whole one.
//  4. Every sector is sound, or blank, before a write and after it. So a torn batch
//     has only sound sectors, and a bad last batch with any other is damage.
//  5. Before a batch is written, its file is durably longer than the batch needs, and
//     a spare follows that file. So a log that ends at the end of a file, or in its
//     last file, has lost something.
//  6. A segment is dropped only after the name of the .first file says so (mark.go).
//     So a missing oldest file is damage too.
//
// # Recovery
//
// Open (recover.go) replays batches up to the first that is not whole, and then asks why
// the log ends there. It changes no file until it has the answer.
//
//	what it finds                             what it means            what Open does
//	a later batch, or a gap in the files      synced data is lost      ErrDamaged
//	a page that cannot be read                any amount may be        ErrDamaged
//	a garbled sector, or no file beyond       it may be                Config.Doubt, and goes on
//	only sound sectors                        nothing synced is lost   goes on
//
// A doubt keeps the data, because a power cut might garble a sector on every
// node at once. The caller must then learn from its peers what it may have acknowledged.
//
// One loss leaves no trace: a disk that undoes the last synced batch, by giving back
// its sectors as they were before, or blank. That is exactly what a torn write looks
// like. Only a peer that saw the node's mark can tell (package identity). A peer that has
// only the entries is left to win the next election.
//
// ReadAt verifies nothing. Its caller keeps a checksum of each part that it may read
// back, which also catches a write that was lost while the node ran.
package wal
