// Package state says what a node needs from the store that holds its shards'
// applied state. Package store provides it on disk, and Memory for simulation.
package state

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// ErrDamaged is wrapped by errors that mean the stored bytes cannot be trusted.
var ErrDamaged = errors.New("the store is damaged")

// ErrBadBlock is wrapped by errors after which the store must be opened again.
// It then has all its shards but those whose summaries say Lost.
var ErrBadBlock = errors.New("the store has a block that cannot be read")

// ErrNoEvent is wrapped by the error for an event that does not exist, which is a *Gap.
var ErrNoEvent = errors.New("no event")

// Gap says that a history lacks the events from First on. Next is the next that it has, or math.MaxUint64.
type Gap struct{ First, Next uint64 }

func (g *Gap) Error() string { return fmt.Sprintf("the history has %v %d", ErrNoEvent, g.First) }

func (g *Gap) Unwrap() error { return ErrNoEvent }

// Reader reads applied state. Its methods may wait for the disk, and may run on
// any goroutine at any time. Each sees at least the entries applied before it was called.
type Reader interface {
	// Head returns the head of a record, or nil if the key was never written or was erased.
	Head(shard uint32, key string) ([]byte, error)

	// Latest returns the heads of some of a shard's records, each as Head would, and
	// prefers those written last. It stops once it has read limit bytes of keys and heads.
	Latest(shard uint32, limit int) ([]Head, error)

	// Events returns the events of a history from position first to last, or a *Gap
	// for the first that is missing. It stops early once their texts come to api.MaxPageSize.
	// If the history is erased or deleted meanwhile, it may return any events, or ErrNoEvent.
	// If it is only trimmed, it returns the right ones or ErrNoEvent.
	Events(shard uint32, key, field string, first, last uint64) ([]*api.Event, error)

	// Find looks for a client's completion records, in one consistent view.
	Find(shard uint32, query Query) (Found, error)

	// Decided visits, in any order, the completion records from a seq on of all clients with a prefix, in one consistent view.
	Decided(shard uint32, prefix string, since uint64, visit func(Decision)) error

	// DecidedPiece is Decided for all clients, in pieces of a few times limit records. A piece begins at a client,
	// or at "" for the first, and returns where the next begins, or "" after the last. Together the pieces visit,
	// at least once, each record that is there throughout.
	DecidedPiece(shard uint32, from string, since uint64, limit int, visit func(Decision)) (next string, _ error)

	// Due returns, in order, up to limit deadlines that come after the given one
	// and have passed by now. Unlike the others, it sees only durable state.
	// If they are many, or take long to find, it may hold the later ones back for now.
	Due(shard uint32, after Deadline, now uint64, limit int) ([]Deadline, error)
}

// Head is a record's head, which is empty if the record was erased.
type Head struct {
	Key   string
	Value []byte
}

// Deadline is when a record expires.
type Deadline struct {
	At  uint64
	Key string
}

// Compare orders deadlines by time, and then by key.
func (d Deadline) Compare(other Deadline) int {
	return cmp.Or(cmp.Compare(d.At, other.At), cmp.Compare(d.Key, other.Key))
}

// Query asks what a shard has recorded of one client.
type Query struct {
	Client string
	Seq    uint64
	// Since is at most Seq. Records below it are of no interest.
	Since uint64
}

// Found answers a Query. Within a shard, a client's records are applied in rising order of seq.
type Found struct {
	// Record is the completion record of the query's Seq, if there is one.
	Record *entry.Completion
	// Latest matters only without a Record. If the client has records above
	// Seq, it is the seq of any of them. Otherwise it is the seq of any record
	// from Since on, or 0 if there is none.
	Latest uint64
}

// Decision is a completion record with its id. Its client and its answer are good only while it is visited.
type Decision struct {
	Client string
	Seq    uint64
	entry.Completion
}

// Summary is what a replica knows of its applied state, besides the data.
type Summary struct {
	Shard uint32
	// KeptFrom lets the store drop the shard's completion records with a lower
	// seq, once this summary is durable. It must not drop any other.
	KeptFrom uint64
	// Data belongs to package shard.
	Data []byte
	// Lost is set by a store that opens with part of the shard's data missing.
	// The shard takes entries, but cannot be read or exported until it is replaced.
	Lost bool
}

// Checkpoint is the durable part of a store.
type Checkpoint struct {
	// ReplayFrom is where in the node's log recovery starts.
	ReplayFrom uint64
	Summaries  []Summary
	// Formats says in which format the checkpoint may be written. The store does not keep it.
	Formats cluster.Formats
	// Room, if set, is how many bytes may be buffered meanwhile before calls must wait for the checkpoint. The store does not keep it.
	Room int64
	// Beside, if set, makes durable whatever must be so before the checkpoint is. It may run on another goroutine.
	// It calls pause every so often with the share of its work that is done, and so keeps the checkpoint's pace.
	Beside func(pause func(done float64)) error
	// Borrow, if set, may be given a loan for each shard, in format 9. Beside then begins only once their file is synced.
	Borrow func(Loan)
}

// RunBeside runs c.Beside, if there is one, without any pause.
func (c Checkpoint) RunBeside() error {
	if c.Beside == nil {
		return nil
	}
	return c.Beside(func(float64) {})
}

// Store holds the applied state of all the shards on a node.
//
// Applied entries become durable at the next checkpoint; until then the log
// covers them. The caller runs one checkpoint or Replace at a time, to its end.
type Store interface {
	Reader

	// Together runs reads 0 to n-1, whose waits for the disk then overlap. They take turns on one
	// thread, so none may wait for another. Each gets a Reader that is good until it returns.
	Together(n int, read func(i int, r Reader) error) error

	// Apply adds a committed, well-formed log entry to a shard. It does not keep
	// data, and is expected not to wait for the disk. Calls for different
	// shards may be concurrent.
	Apply(shard uint32, data []byte)

	// Lacks reports, at once, that the checkpoints and replacements which have finished
	// hold no record under a key. If it cannot tell without the disk, it says false.
	Lacks(shard uint32, key string) bool

	// Buffered returns the bytes of memory that a checkpoint begun now would free.
	Buffered() int64

	// BeginCheckpoint marks the present state, while no Apply runs. The
	// returned function makes that state durable together with c, while Applies
	// go on. Shards that c leaves out keep the summaries they had.
	BeginCheckpoint(c Checkpoint) (finish func() error)

	// Export pins a shard's present state, while no Apply to that shard runs.
	// It is quick; the reading happens in the snapshot's WriteTo.
	Export(shard uint32) Snapshot

	// Stage reads what a snapshot wrote, up to its end mark and no further, and
	// keeps it aside on disk. Input that is cut short or corrupt gives an
	// error, but not ErrDamaged. Stages may run concurrently with anything.
	Stage(shard uint32, r io.Reader) (Staged, error)

	// Replace durably swaps all of each shard's state, buffered or not, for its
	// replacement. Each swap is atomic. No Apply to these shards runs meanwhile.
	Replace(replacements []Replacement) error
}

// Snapshot is a pinned shard: its heads, histories and completion records.
type Snapshot interface {
	// WriteTo streams the shard in bounded memory, with a version and checksums.
	io.WriterTo
	io.Closer
}

// Staged is a received snapshot. Either Replace uses it up or Discard frees it.
type Staged interface {
	Discard()
}

// Replacement is a shard's new state. Without Data the shard becomes empty.
type Replacement struct {
	Summary Summary
	Data    Staged
}
