// Package store keeps the applied state of a node's shards in one Pebble database.
//
// A shard's state has three parts. Each record has a head, which is its present
// values, and histories of events. Each write also leaves a completion record,
// which answers its retries. Package state has the interface, and a model of it
// in a few plain maps: read that first.
//
// # Why a tree on top of a tree
//
// A write changes all three parts, on three replicas. With a Pebble key for each,
// that cost 24 µs a replica, most of it in compactions that rewrote what had not
// changed. Here it costs under 2, because the store uses three things that Pebble
// cannot know:
//
//   - The node's log has made every write durable already, so nothing is in a hurry.
//   - An event never changes, so it need not be sorted with any other.
//   - Completion records expire in about the order in which they came.
//
// So the store sorts and merges for itself, and packs many items under one key.
// It leaves to Pebble what is hard to get right: tables with checksums, adding and
// removing them atomically, consistent views, and the cache. Pebble's own log and
// memtable are never written. journal/store.md has the measurements.
//
// # Words
//
//	tape      the entries applied since the last checkpoint began, in memory
//	epoch     one commit that adds data or changes slots; epochs count up
//	pack      about 4 KiB of items of one kind and one slot, under one key
//	segment   all packs of one kind from a range of epochs, in tables of their own
//	slot      what keys name in place of a shard; a snapshot gives a shard a new one
//	stretch   where some consecutive events are: epoch, pack and offset
//	lists     the few things that do have a key each, and that Pebble compacts
//	view      the segments and slots as one commit left them
//	cut       says that some of a record's events are gone, until it is settled into litter
//	litter    notes of where an erased record's bytes still lie
//
// # The life of a write
//
//	Apply         checkpoint                    the tidier
//	  │               ┌─ heads, by key ─────────▶ merged in tiers; the newest wins
//	  ▼               │     │ stretches
//	 tape ─▶ sort ────┼─ texts ◀┘ ──────────────▶ copied together; keys never change
//	                  └─ records, by client ────▶ merged 16 at a time; the expired go
//
// Apply only copies an entry to the end of one of the tape's tracks (tape.go).
// A checkpoint freezes the tape, sorts each shard's part, and writes three segments (batch.go).
// Pebble ingests their tables all at once, with the shards' summaries and the
// place in the log to replay from (checkpoint.go, commit.go). A segment's keys
// start with its epoch, so they overlap nothing: Pebble puts the tables on its
// bottom level, and never touches them again.
//
// A read takes the tapes and the view in one step, and goes from new to old:
//
//   - Head looks in the tapes (index.go), then in the segments whose filters admit
//     the key (filter.go). It stops at the first whole head. Those before it were
//     patches, which large records log (head.go).
//   - Events adds up the stretches in all of the record's heads, and fetches their
//     packs. A head lists only the first 32 events of a history. The later ones'
//     stretches are in the lists, so a head stays small (history.go). It passes over
//     what is cut. If two events have one position, the one that was written later counts.
//   - Find looks through the last few entries, then in the tapes' indexes, and then
//     seeks once in each segment that is recent enough (find.go).
//
// # Formats
//
// keys.go lists every key. The items in packs are made of varints and of byte
// strings with their lengths:
//
//	heads     key, value, stretches, whole (the older heads no longer count)
//	stretch   field, first position, count, epoch, pack number, offset
//	records   step in seq, fingerprint, answer; a step of 0 is followed by client and seq
//	texts     client, seq, text
//
// A pack of heads or records is keyed by its last item, so one seek finds the
// pack that would hold a given one. A segment's last key describes it (segment.go).
//
// # Invariants
//
//  1. Data and summaries change in one ingestion. After a crash the store is
//     exactly as some commit left it, and the log is replayed from there.
//  2. What was confirmed is never silently lost. Pebble takes a damaged manifest
//     for a torn one, so a file's name has the last epoch as well (mark.go).
//  3. Every applied write is in the view or in a tape, and never in both. A
//     commit swaps the view and drops its tape under one lock (view.go).
//  4. A segment never changes. A rewrite replaces neighbours by one that covers
//     their epochs, so the segments of a kind stay in order of age.
//  5. An event keeps its epoch, pack and offset for as long as it is in this
//     store, as heads in other segments point there. An erasure leaves zeros.
//  6. In a slot, pack numbers rise with epochs, and a client's records rise from
//     segment to segment to tape. Snapshots rely on the first, and Find on the second.
//  7. A slot with data is never handed out again. Whatever is in a slot that
//     neither a shard nor a staged snapshot holds is garbage (slots.go).
//  8. A completion record goes only when a durable summary has given it up.
//  9. The first error ends the store (failure.go). No write follows a failed one,
//     and no code works around damage while the store is open.
//
// # Costs
//
// The node takes no writes while a checkpoint is far behind, and all replicas do the
// same work. So a checkpoint's cost must grow in line with what it saves and removes,
// whatever the operations, and it reads no old record: a write says which deadline it
// moved (expiry.go), and an erasure or a trim leaves a cut (cut.go). Lists lose their keys
// one by one, and whoever reads lists or litter sets bounds, so as to pass no one else's
// tombstones. work_test.go counts.
//
// # Tidying
//
// One goroutine does the chores, smallest first (tidy.go, chores.go, rewrite.go).
// It merges segments only when that makes each eight times larger, so a byte is
// copied a few times in its life. It rewrites a segment for its garbage, which it
// estimates from 32 to 64 samples: expired records at a half or more, and shards
// that have moved away at a tenth. Then it settles cuts (settle.go). Last comes the purge,
// which rewrites the tables that still hold an erased record or trimmed events (purge.go).
// A rewrite that is about to fill the disk is broken off, and tried again later (room.go).
//
// # Snapshots
//
// A snapshot has a shard's texts as they lie, then its heads and records, merged,
// then its lists and cuts, and last the writes that were still on tape (export.go, frame.go).
// That is the order of the receiver's keys, so it sorts nothing. It checks each
// frame (inspect.go), and commits a few megabytes at a time into a fresh slot
// (stage.go). Packs keep their numbers, and only the epochs in stretches are
// rewritten (piece.go). Replace then points the shard at the slot. A snapshot that
// breaks off needs no undoing, by invariant 7. One that would take the disk's reserve
// is broken off (room.go).
//
// # Damage
//
// Followers are never read and texts seldom rewritten, so damage could lie unseen
// until the other replicas were gone too. The scrub reads every table from the disk
// at each start, and daily (scrub.go). A block is bad if it fails its checksum, or if
// the disk cannot return it (disk.go). One in a segment costs the shards that were
// in it (salvage.go). Any other damage costs the whole store.
//
// # Locks
//
// In the order in which they are taken: building, for a whole epoch, which may
// take seconds; writing, for a moment, around each change to the database; and mu,
// around the view and the tapes. The tidier takes the first only to commit
// settlements, so it works beside a checkpoint. Readers take only the last.
//
// # Tests
//
// model_test.go runs random calls on the store and on the model, with crashes.
// fault_test.go fails each write and spoils each file. The simulator runs whole
// clusters on this store, with packs of a few bytes (simulation.go).
package store
