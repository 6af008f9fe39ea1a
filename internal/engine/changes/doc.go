// Package changes turns the shards' long logs into one stream for a consumer.
//
// Nodes keep nothing for a consumer. Its cursor has the next index of each shard (cursor.go), and an index names the
// same entry on every replica. So the same cursor leads to the same changes at any node, and a consumer that saves it
// together with what it did has each change once. Pages end between entries.
//
// The node that is asked makes passes (reader.go, pass.go). In each it sends one query to every node that owns some of the
// shards (query.go, owners.go), and that reads and decodes their entries (serve.go, encode.go). A follower stands in for an
// owner that can't be asked, or lacks the entries. A replica without a leader does not: it may be from a rehearsal.
// A shard that nobody serves holds up no other.
//
// The rules:
//
//   - A place moves only with the run that moved it. A run is taken whole or not at all.
//   - Nothing is skipped unasked. A place that the replicas no longer have is TRIMMED. A cursor of another lineage is REWOUND,
//     and so is one that the logs contradict, as after all disks were put back. A page that lists a loss has the shard's new place.
//   - One replica's word shows that an entry is kept, but only the word of all shows that it is not. So one that lacks entries names the other
//     voters, and no place is called oldest or gone until each has said what it keeps. A failed query, or "elsewhere", says nothing.
//     Only the replicas' own heartbeats excuse a voter: from a start as soon as it has stopped, and from a loss after restartTime (oldest.go).
//   - A consumer's oldest places are fixed when it starts, and not at their turns. Entries that are about to be deleted are left out,
//     or it would lose its place as soon as it had one. So are those of a follower that a gap parts from the other replicas'.
//     Its first rounds then take all shards away from the trimming at the same pace (rounds.go).
//   - A start at a time comes just after an entry that is known to be earlier, or at the very beginning of the shard (since.go).
//   - A shard's records are copied in pieces, in the order of their keys, each piece from another snapshot. Meanwhile only
//     changes to keys that are already copied are given. A piece is given only when the log has been read exactly up to its snapshot.
//     So each change is in its key's record or follows it, and never both. Shards that nobody serves leave their turns to others (copies.go).
//   - Shards take turns: a pass starts with the first that the last one had no room for. Once the turn has
//     gone round, the earliest time that any was read to becomes the page's `through`.
//   - Nothing rests on a lease. A shard is read up to the time of its last entry, or of its replica's latest proof (see package stale).
//     A start at the present waits for a new proof.
package changes
