// Package consensus is one replica's Raft: etcd's library, and a fast path that
// does without it. It does no I/O and reads no clock.
//
// # Why there are two paths
//
// A node holds thousands of shards, and each sees about a hundred writes a second.
// So an entry holds a write or two, and finds its shard's memory cold. The library
// then costs about 37 µs an entry over three replicas, in allocations and chains of
// pointers. Yet nearly every entry meets Raft's simplest case: one leader, the same
// members, and an append that follows the last. The fast path is that case alone.
// Elections, the repair of logs and changes of members are where Raft's bugs
// live, and none has to be quick. They stay with the library.
//
// Both paths use the same log and the same messages, so each replica chooses
// alone, and its peers cannot tell. A replica on the fast path has no library at
// all (fast.go, fast_leader.go). For anything unusual it falls back: it starts one
// from its log, as after a restart (fallback.go). At a later tick it lets go again.
//
// # Invariants of the fast path
//
//  1. The term, the vote, the leader and the members do not change. A message of
//     another term is for the library, and so is an entry that changes the members.
//  2. The log only grows at its end. A follower takes an append only if that names
//     its last entry, by index and term.
//  3. Nothing is acknowledged before this node has synced it. Nor is it applied, unless
//     a leader's followers are a majority that holds it. An entry is synced when the
//     shared log is, past the entry's position.
//  4. A leader has applied an entry of its own term. So all later ones are of that
//     term, and may be committed by counting (the Raft paper, section 5.4.2).
//  5. A leader's voters are all plain ones, so one majority is enough. It sends each
//     its log in order, and none twice. It leaves out only those that are not live.
//     Any learner waits for a snapshot, is sent no entries, and counts for nothing.
//  6. A follower is told only of commits that it is known to hold, or is sent with them.
//
// If a follower refuses an append, or leaves anything unanswered for a tick, the
// leader falls back. One that is only slow, or whose link is full, is sent its entries
// later, from memory or from the disk, and costs the others nothing.
//
// # By the packet
//
// What a round writes for all its shards is one record of the shared log, and the work
// that follows the sync is done for the record as a whole (env.go). A follower checks an
// append, applies what that says is committed, copies the entries to the record, and notes the
// acknowledgement in a list. After the sync the list goes out, with no look at any shard.
// Nor is a replica told of its own sync: it compares positions when it learns of a
// commit, and only then waits if it must.
//
// # Falling back
//
// A new library is a follower that knows of no leader. A follower's is shown a
// heartbeat. A leader's is shown the election that it really won, from the term
// before, and nothing that it says meanwhile is sent or logged. It then adds an
// empty entry and probes its followers. Three things differ from a restart:
//
//   - The library takes its whole log to be on disk, and would acknowledge or count
//     it. So peers' messages, but for pre-votes and requests for votes, are held until the sync has ended.
//   - It silently drops a change of members until it has applied that log: see MayChangeMembers.
//   - Its numbers for confirming reads would start again in the same term, so a late
//     answer could confirm a new read. The host therefore numbers heartbeats itself.
//
// # Tests
//
// differential_test.go gives a plain instance of the library all that a replica on the
// fast path is given, and demands the same log, answers and commits. guards_test.go
// takes out each condition of the fast path in turn, and demands that the tests fail:
//
//	go test ./internal/engine/consensus -run Guard -guards
//
// # Formats
//
// The fast path has none of its own. Package wire has the messages, and package
// raftlog the log's records. A commit index is logged only along with entries or a
// vote, and sent only along with entries or a heartbeat: alone it is worth no message.
package consensus
