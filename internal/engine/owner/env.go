package owner

import (
	"sync/atomic"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/call/fair"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Env is what the owners on one goroutine share.
type Env struct {
	Now     *clock.Now
	Legacy  clock.Legacy
	Policy  once.Policy
	Origins once.Origins
	Cache   Cache
	Records once.Records
	// SpareMemory is how many bytes of batches are kept for later use. Any more that were pending at once become garbage.
	SpareMemory int
	WarmUp      WarmUp
	Limits      *limit.Table
	// Load runs read on another goroutine, and later done on this one. LoadHead is for a
	// single head, and Scan for long reads that no call waits for. None waits for another kind.
	Load, LoadHead, Scan func(shard uint32, read func(state.Reader) error, done func())
	// LoadLong is Load for a read of many pages, at which senders take turns. It skips one that is no longer wanted.
	LoadLong func(shard uint32, sender call.Sender, pages int, wanted func() bool, read func(state.Reader) error, done func())
	// Lacks is state.Store's.
	Lacks func(shard uint32, key string) bool
	// Route describes an owned shard.
	Route func(shard uint32) *api.Route
	// Revoked has the names whose tokens are, in order. It is replaced, and never changed.
	Revoked []once.Revoked
	// Formats says which formats the owners may log and send.
	Formats cluster.Formats
	// Shards is how many the cluster has.
	Shards int
	// Superseded reports whether a shard has had a forced recovery or a restore since a term.
	Superseded func(shard uint32, term uint64) bool
	// TermOf returns the latest term of a shard that this node has heard of, or 0.
	TermOf func(shard uint32) uint64
	// Deliver takes a delivery to its target, and later calls from.Delivered on this goroutine.
	Deliver func(d *api.Delivery, from *Owner)
	// Delay is how long this node has lately taken to log an entry.
	Delay time.Duration
	// Congested means that the disk is far behind, so work that can wait should.
	Congested bool
	// DiskRoom, unless it is nil, is how many more bytes the node's owners may log in this round. All lanes share it.
	DiskRoom *atomic.Int64
	// CheckpointDue means that the store's buffers are as full as they should get. Their remaining room is for clients.
	CheckpointDue bool
	// Overloaded means that calls are queueing for admission.
	Overloaded bool
	// Closed means that the cluster is being restored.
	Closed bool
	// WaitingReads counts the reads that wait for events at these owners, and WaitingElsewhere those at the node's others.
	WaitingReads, WaitingElsewhere int
	// WaitersElsewhere is the sum of Waiters at those others.
	WaitersElsewhere int
	Stats            Stats

	// pendingSize is the bytes that all owners have pending, and waiting has those with writes that wait for room.
	pendingSize int
	waiting     []*Owner
	// waitingBySender has the parts of WaitingReads that are not 0.
	waitingBySender fair.Tally
	// early is in order of seq.
	early   []earlyWrite
	created created

	// lastAttempt is the number of the latest attempt at a write with parts.
	lastAttempt uint64
	// withParts has the owners that have had to do with such writes.
	withParts []*Owner

	ownerships uint64
	warmUps    int
	sweeps     int
	nextWarmUp time.Duration
	evaluator  record.Evaluator
	spareLoads *headLoad
	// These are scratch space, so each is good only until the next owner on this goroutine uses it.
	// Loaded is set while the tasks that have waited for it are resumed.
	head, loaded  head
	times         entry.Times
	headSpace     [384]byte
	packedOps     []byte
	encodedRecord []byte
	spareTask     *task
	// spareSize is the memory of the spare batches. The long ones have lists outside their room.
	spareBatches, spareLong []*batch
	spareSize               int

	queueMemory followup.Memory
	// privateKey and privateHead are scratch space too.
	privateKey  followup.Key
	privateHead []byte
	note        once.Note
	notedSeq    [8]byte
	then        [api.MaxFollowUps][]byte
}

// Stats count what owners have done.
type Stats struct {
	Decided    uint64
	Duplicates uint64
	HeadLoads  uint64
	Finds      uint64
	// ReadersVisited counts the waiting reads that commits have looked at.
	ReadersVisited uint64

	FollowUpsQueued, FollowUpsApplied uint64
	// These count the attempts at writes with parts, those of them that had to give way, and the parts that were committed.
	Attempts, AttemptsWounded, PartsApplied uint64
}
