// Package limit is the table of the engine's limits on sizes and counts.
//
// What happens at a limit is the code that runs least. So the limits are values, which
// the simulator shrinks until they are hit, and each counts its hits, which proves that they were.
package limit

import "sync/atomic"

// Name is one limit.
type Name int

// The limits. Each comment says what is bounded, and what happens to the excess.
const (
	// CallMemory is about how many bytes the calls that wait for admission may take. More are refused.
	// Those in progress may take half as many, with their answers.
	CallMemory Name = iota
	// RoundWork bounds what one round admits, however cheap calls have lately been. More waits.
	RoundWork
	// FirstInProgress is the work that may be in progress on a node that has been idle. More waits.
	FirstInProgress

	// OwnerCalls bounds the calls at one shard's owner. Half may be in progress, and more wait for admission.
	// Half may be held for their predecessors, and more are told to resend those.
	OwnerCalls
	// HeldWrites bounds one client's writes that wait for their predecessors. More are told to resend those.
	HeldWrites
	// PendingBytes bounds what one lane's owners have decided and not applied. More writes wait.
	PendingBytes
	// EntryBytes closes an entry, so that a busy shard's entries stay a modest size.
	EntryBytes
	// WholeHeadBytes bounds the heads that a write logs whole. For a larger one it logs a patch.
	WholeHeadBytes
	// PatrolRecords bounds the expired records that a shard looks at in one tick.
	PatrolRecords
	// OvertakenKeys bounds the keys that one warm-up must leave out. With more it is dropped.
	OvertakenKeys
	// CreatedKeys bounds the new keys that one lane's owners note between checkpoints. With more, new keys are looked for in the store.
	CreatedKeys
	// SmallPageBytes bounds the events that a read gets at its first admission. For more it is admitted again.
	SmallPageBytes

	// RoutedCalls bounds each of a shard's parked and forwarded calls. More are refused.
	RoutedCalls
	// MergedCopies bounds the copies of a write that are parked as one. More are refused.
	MergedCopies

	// SectionBytes bounds one section of a packet, so that the packet fits a link's queue.
	// A message past it is dropped, as the network might have done.
	SectionBytes
	// UnsyncedBytes bounds the shared log's bytes in memory. The node then takes no more entries.
	UnsyncedBytes
	// TrackedSyncs bounds the requests that are remembered while the disk is stalled. Later ones are joined.
	TrackedSyncs

	// AheadEntries is how many a follower may leave unacknowledged before the fast path sends it no more.
	AheadEntries
	// MessageBytes bounds the entries in one message, beyond the first.
	MessageBytes
	// InflightMessages bounds those that a follower has not acknowledged. Later entries wait in the log.
	InflightMessages
	// HeldMessages bounds those that wait for the disk when a replica leaves the fast path. More are lost.
	HeldMessages

	// FetchEntries bounds one shard's entries in a read for a lagging follower.
	FetchEntries
	// FetchShards bounds the shards that share such a read, and Fetches the reads under way.
	FetchShards
	Fetches

	// QueueBytes bounds the follow-ups that a shard has queued. A write with more is refused, unless its name has few of them.
	QueueBytes
	// QueueMemory bounds those that one lane's owners keep in memory. Others are read from the store.
	QueueMemory
	// DeliveryBytes closes a delivery. Later follow-ups wait for its answer.
	DeliveryBytes
	// RefusedFollowUps bounds the ring that has a shard's list of those that could not apply. More
	// get places of their own. In a format without those, the next such one waits at its source.
	RefusedFollowUps

	// WaitingReads bounds the reads that wait for an event at a node's owners, through whichever nodes they came. More are refused.
	WaitingReads

	// Locks bounds a shard's locks, and HomeLocks those of them that one shard's writes have. More prepares are refused.
	Locks
	HomeLocks
	// AsideCalls bounds the calls at one shard's owner that wait for a lock, for votes or for commits. More are refused.
	AsideCalls

	// Count is the number of limits.
	Count
)

// SmallPage is what admission first allows for, so SmallPageBytes must not be raised above it.
const SmallPage = 24 << 10

var limits = [Count]struct {
	name  string
	usual int
}{
	CallMemory:       {"call_memory", 200 << 20},
	RoundWork:        {"round_work", 4096},
	FirstInProgress:  {"first_in_progress", 1024},
	OwnerCalls:       {"owner_calls", 32 << 10},
	HeldWrites:       {"held_writes", 1024},
	PendingBytes:     {"pending_bytes", 4 << 20},
	EntryBytes:       {"entry_bytes", 128 << 10},
	WholeHeadBytes:   {"whole_head_bytes", 256},
	PatrolRecords:    {"patrol_records", 1024},
	OvertakenKeys:    {"overtaken_keys", 4 << 10},
	CreatedKeys:      {"created_keys", 1 << 20},
	SmallPageBytes:   {"small_page_bytes", SmallPage},
	RoutedCalls:      {"routed_calls", 32 << 10},
	MergedCopies:     {"merged_copies", 128},
	SectionBytes:     {"section_bytes", 2 << 20},
	UnsyncedBytes:    {"unsynced_bytes", 128 << 20},
	TrackedSyncs:     {"tracked_syncs", 1024},
	AheadEntries:     {"ahead_entries", 1024},
	MessageBytes:     {"message_bytes", 256 << 10},
	InflightMessages: {"inflight_messages", 128},
	HeldMessages:     {"held_messages", 64},
	FetchEntries:     {"fetch_entries", 1024},
	FetchShards:      {"fetch_shards", 32},
	Fetches:          {"fetches", 4},
	QueueBytes:       {"queue_bytes", 16 << 20},
	QueueMemory:      {"queue_memory", 1 << 20},
	DeliveryBytes:    {"delivery_bytes", 64 << 10},
	RefusedFollowUps: {"refused_follow_ups", 1024},
	WaitingReads:     {"waiting_reads", 100 << 10},
	Locks:            {"locks", 1024},
	HomeLocks:        {"home_locks", 256},
	AsideCalls:       {"aside_calls", 2048},
}

func (n Name) String() string { return limits[n].name }

// Table has one node's limits. The zero Table has the usual values, and so has nil, which counts no hits.
// Apart from Set, any goroutine may use it.
type Table struct {
	changed [Count]int
	hits    [Count]atomic.Uint64
}

// Set changes a limit to a value above 0.
func (t *Table) Set(n Name, value int) { t.changed[n] = value }

// Of returns a limit's value.
func (t *Table) Of(n Name) int {
	if t != nil && t.changed[n] != 0 {
		return t.changed[n]
	}
	return limits[n].usual
}

// Reached reports whether amount leaves no room under a limit, and counts that as a hit.
func (t *Table) Reached(n Name, amount int) bool {
	if amount < t.Of(n) {
		return false
	}
	t.Hit(n)
	return true
}

// Hit counts a hit.
func (t *Table) Hit(n Name) {
	if t != nil {
		t.hits[n].Add(1)
	}
}

// Hits returns how often a limit was hit.
func (t *Table) Hits(n Name) uint64 { return t.hits[n].Load() }
