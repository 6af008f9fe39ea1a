// Package store keeps the applied state of a node's shards in one Pebble database.
//
// The node's log is already durable, so nothing here is in a hurry. Apply only
// copies an entry to the end of a tape in memory. A checkpoint sorts the tape into
// tables, which Pebble ingests all at once together with the shards' summaries.
// Pebble's own log and memtable are never written.
//
// Only heads are ever overwritten, so only heads are left to Pebble's compactions:
//
//   - A head is one key. It also says where the first events of its histories
//     are, and later events are listed under keys that follow it (head.go).
//   - Event texts are packed many to a value. Each checkpoint's texts make a
//     segment, whose keys start with a new epoch and so overlap nothing. Pebble
//     puts its tables on the bottom level and leaves them there (history.go).
//   - Completion records are packed into segments in the same way, sorted by
//     client (records.go).
//
// Keys name a slot instead of a shard. A snapshot is staged into a fresh slot,
// and Replace only points the shard at it. In the background, tidy.go merges
// small segments, and removes expired records and the slots that nothing points at.
//
// A record with a time to live has a deadline listed after its slot's heads
// (expiry.go). Once the log has erased it, purge.go rewrites the tables that it was in.
//
// Readers see the disk through a view, which changes in one step with the tapes.
package store
