// Package store keeps the applied state of a node's shards on its disk.
//
// A shard's state has three parts. Each record has a head, which is its present
// values, and histories of events. Each write also leaves a completion record,
// which answers its retries. Package state has the interface, and a model of it
// in a few plain maps: read that first.
//
// # Why a store of its own
//
// A write changes all three parts, on three replicas. With a key for each in a general
// engine, that cost 24 µs a replica. Here it costs about 1, because the store knows that:
//
//   - The node's log has made every write durable already, so nothing is in a hurry.
//   - A write says all that it changes, so saving it needs no read.
//   - Completion records expire in about the order in which they came.
//
// Package table has the files. journal/store.md and journal/old-store.md have the measurements.
//
// # Words
//
//	tape      the entries applied since the last checkpoint began, in memory
//	slot      what keys name in place of a shard; a snapshot gives a shard a new one
//	pack      4 to 32 KiB of items of one kind and one slot, which are read together
//	segment   a table of heads with one of their events, a table of completion records, or an event file
//	weight    a segment's bytes, and 64 for each item
//	cell      segments of one level whose keys overlap
//	row       a record's head with its events
//	stretch   consecutive events of one history
//	cut       says that some of a record's events are gone from older segments
//	pointer   stands in the tree for a stretch that lies in an event file; its origin numbers the checkpoint that saved it
//	run       the event files that cover one range of origins
//	view      the segments and slots as one commit left them; an epoch counts the commits
//	chore     a merge: it replaces some segments by what is live in them
//
// # The life of a write
//
//	Apply ─▶ tape ─▶ checkpoint ─┬─▶ completion records, by client: a list, merged 16 at a time
//	                             ▼
//	top level      ════════════════════════════    one cell, with up to 12 checkpoints
//	               ════════ ════════ ══════════    as many levels as the store's size needs
//	bottom level   ══ ══ ══ ══ ══ ══ ══ ══ ══ ══   nearly all the data, by slot and key
//
// Apply only copies an entry to the tape (tape.go). A checkpoint freezes the tape, sorts each
// shard's part, and writes two segments (batch.go). One edit of the manifest commits them, with
// the shards' summaries and the place in the log to replay from (commit.go, manifest.go).
// A checkpoint that lags behind the writes shares its tables out among up to three goroutines (share.go).
//
// A full cell is merged, and the result is shared out among the cells below it, which are not read (chores.go, borders.go).
// A full bottom cell is merged and split. So no chore takes much more than one cell, which weighs about
// 12 checkpoints, however large the store and however many its shards. A byte is copied once for each level,
// and there is one more level for each twelvefold growth. Only a record is never split, so one with a history
// of many gigabytes makes merges of that size, each time that it has doubled.
//
// In format 9 a checkpoint also writes an event file (event_file.go), and the tree gets only pointers (pointer.go),
// which the heads carry (carried.go). A new head inherits the pointers of the last, if that was just read (inherit.go).
// Runs of event files are merged with their neighbours in age, in steps (event_merge.go). Events that were
// saved in format 8, or that came in a small snapshot, stay in the tree until they are erased.
// Those of a large snapshot go to event files by the deadlines of their records (event_stage.go).
//
// A read takes the tapes and its segments in one step, and goes from new to old (view.go):
//
//   - Head looks in the tapes (index.go), then in the segments whose filters admit the key (lookup.go).
//     It stops at the first whole head. Those before it were patches, which large records log.
//   - Events reads a pack in each of those segments, all at once (events.go), and then those that its pointers lead to.
//   - Find looks through the last few entries, then in the tapes' indexes, then in the segments of the
//     id's own time, and last in all later ones, side by side (find.go). In format 9 a checkpoint's own segment has a
//     filter of its clients, so those can wait and be merged 256 at a time, or never if they expire soon.
//   - Due has no list on the disk. It reads the shard's heads, seldom, and keeps the next deadlines in memory (expiry.go).
//   - List reads about one pack of each segment, for each of many shards, unless it knows that to be in vain (list.go, gap.go).
//
// The first three share their waits for the disk with all others of one Together (together.go).
//
// # Formats
//
// keys.go has the tables' keys, and manifest.go the manifest. The items in packs are
// made of varints and of byte strings with their lengths:
//
//	heads     key, value; and perhaps 0 and the stretches that the head carries
//	events    key, field, first position, count, and for each event client, seq, text
//	pointers  key, field, 0, first origin, first position, count, and the later origins (pointer.go)
//	records   step in seq, fingerprint, answer; a step of 0 is followed by client and seq
//
// From format 9 on, tables store these packs in a compact coding, with a dictionary for each table (encode.go).
// A merge moves most heads to their new table without decoding them (recode.go).
//
// A store or a snapshot of formats 2 to 4 is read through package legacy, and converted (convert.go).
//
// # Invariants
//
//  1. Data and summaries change in one edit. After a crash the store is
//     exactly as some commit left it, and the log is replayed from there.
//  2. What was confirmed is never silently lost. A damaged manifest looks like
//     a torn one, so a file's name has the last confirmed epoch as well (mark.go).
//  3. Every applied write is in the view or in a tape, and never in both. A
//     commit swaps the view and drops its tape under one lock.
//  4. Of two segments with the same record, the newer is on a higher level, or has a higher rank in the same cell.
//     So a chore takes neighbours in age, moves down only a cell's oldest, and passes no level that has anything under them.
//  5. A segment with a record's events or cuts has a head of it too, so one filter speaks for both.
//  6. A cut, and an erased record's empty head, stay until no older segment may have the record.
//  7. In a slot, a client's completion records rise from segment to segment to tape.
//  8. A slot with data is never handed out again. Whatever is in a slot that
//     neither a shard nor a staged snapshot holds is garbage. Only live.go says which those are,
//     and a chore asks it again before it commits.
//  9. A completion record goes only when a durable summary has given it up.
//  10. The first error ends the store (failure.go). No write follows a failed one.
//  11. A pointer that no cut hides finds its events, in the one event file that covers its origin and its record.
//     While a merge of runs is unfinished two may, and then the merged one counts.
//     An event that has no such pointer never gets one again. With -tags invariants, each commit checks this (invariants.go).
//
// The node takes no writes while a checkpoint is far behind, and all replicas do the same work. So a checkpoint
// reads nothing, and its cost is in line with what it saves, whatever the operations. work_test.go counts.
//
// # Tidying
//
// After each commit the tidier surveys the segments' censuses, and starts a few chores of each kind side by side (tidy.go).
// They work in short stints (pacer.go), and spend credit that the writes earn, so that the disk sees an even flow (credit.go).
// Checkpoints keep pace with the writes too (schedule.go). In order of precedence, chores are for:
//
//   - full cells, and small segments that have piled up (chores.go);
//   - conversion;
//   - erased bytes whose time is up (purge.go), and dead events in event files (event_garbage.go);
//   - room: erased records, expired completion records, and shards that have left (garbage.go);
//   - neighbouring bottom cells that are small;
//   - segments that have pointers of the same records (gather.go).
//
// A chore that is about to fill the disk is broken off, and tried again later (room.go).
//
// # Snapshots
//
// A snapshot has a shard's completion records and rows, merged, and then the writes that were
// still on tape (export.go, frame.go). Both ends read and write in order. The receiver checks each frame
// (inspect.go), and fills a fresh slot: a large shard's rows go straight to the bottom level (stage.go), and
// small shards share commits to the top (piece.go). Replace then points the shard at the slot. A snapshot
// that breaks off needs no undoing, by invariant 8.
//
// # Damage
//
// Followers are seldom read and the bottom seldom rewritten, so damage could lie unseen until the
// other replicas were gone too. The scrub goes round all tables, and goes at the disk's speed for the first
// round after a start (scrub.go). A pack is bad if it fails its checksum, or if the disk cannot return it. That costs
// the shards that may be in it (salvage.go). A bad manifest or a missing file costs the whole store.
//
// The scrub then follows every pointer, and so does the receiver of a snapshot before it installs that (holes.go).
// A pointer that finds no events costs only its shard. A bad pack of an event file leaves no more than such pointers.
// A bad pack of events in the tree costs only events too, unless it may have had a cut that hides some (remains.go).
//
// # Locks
//
// The lock writing is held for a commit, with its syncs, and for a survey. After it comes mu, around the view
// and the tapes. Tables are written under neither. Readers take only mu, and hold the segments that they need.
//
// # Tests
//
// model_test.go runs random calls on the store and on the model, with crashes. fault_test.go fails
// each write and spoils each file. layout_test.go grows stores of several levels.
// event_file_test.go repeats the fault tests in format 9, and searches the disk for erased text. event_crash_test.go
// does so after a crash at each write of a patch, a sweep and a merge of runs. concurrent_test.go and
// arrivals_at_once_test.go use real threads, on a disk whose operations take time. The simulator runs whole
// clusters on this store, with packs of a few bytes (simulation.go). It never switches tasks within a commit.
package store
