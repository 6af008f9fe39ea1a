// Package shard is one replica of one shard: a Raft group member that becomes
// the shard's owner while it leads and holds the lease.
//
// A Replica does no I/O and reads no clock. Its caller gives it messages, calls
// and ticks, and then calls Flush, which leaves work in the Env: bytes for the
// shared log, messages to send, and responses that must wait for a sync.
//
// A replica runs Raft in one of two ways, over the same log and with the same
// messages. In the ordinary case it is steady: it appends, acknowledges and
// commits by itself, which is much cheaper. For all else it wakes etcd's Raft
// library, and at a later tick it lets go of that again.
//
// What the caller sees:
//
//   - replica.go, calls.go, env.go: the inputs, and where the outputs are left.
//   - flush.go: the two moments at which a replica acts, Flush and Synced.
//   - summary.go: the applied state that is stored with the shard's data.
//
// The way of a write, and of a read:
//
//   - propose.go: the owner's entries go into the log.
//   - room.go: once a replica is lost, only as fast as the links carry them.
//   - steady_lead.go, steady.go: they are replicated, in the ordinary case.
//   - apply.go: once committed, they go to the store.
//   - confirm.go, heartbeat.go: a majority confirms that the owner still leads.
//
// The library:
//
//   - library.go, storage.go: what goes into it and comes out, and its view of the log.
//   - wake.go: starting it again in the replica's present role.
//
// Who owns the shard:
//
//   - election.go, vote.go: whether a follower stands, and how it answers others that do.
//   - turn.go, preference.go: its timer for that, and the members' order.
//   - reign.go: when a leader is the owner.
//   - handover.go: passing that on by choice.
//
// Who holds it:
//
//   - move.go: changing the members.
//   - catchup.go, snapshot.go: bringing one up to date, from the log or the store.
//   - doubt.go: what a replica may do while its disk may be an old copy.
package shard
