// Package store keeps the applied state of a node's shards in one Pebble database.
//
// The node's log is already durable, so nothing here is in a hurry. Apply only
// copies an entry to the end of a tape in memory. A checkpoint sorts the tape into
// tables, which Pebble ingests all at once together with the shards' summaries.
// Pebble's own log and memtable are never written.
//
// Nearly everything is packed many to a value. Each checkpoint's packs make three
// segments, whose keys start with a new epoch and so overlap nothing. Pebble puts
// their tables on the bottom level and leaves them there.
//
//   - Heads are sorted by key, and say where the first events of their histories
//     are (head.go). A large one may be a patch to those in older segments.
//     A filter in memory tells which segments lack a key (filter.go).
//   - Completion records are sorted by client (records.go).
//   - Event texts stay under the keys that they were first given (history.go).
//
// Only two lists have a key for each item, and are left to Pebble's compactions:
// where the later events of long histories are, and the deadlines of records that
// have a time to live (expiry.go).
//
// Keys name a slot instead of a shard. A snapshot is staged into a fresh slot,
// and Replace only points the shard at it. In the background, tidy.go merges
// segments, and removes expired completion records and the slots that nothing points at.
// Once the log has erased a record, purge.go rewrites the tables that it was in.
//
// Readers see the disk through a view, which changes in one step with the tapes.
package store
