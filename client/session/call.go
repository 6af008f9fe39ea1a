package session

import (
	"time"

	"github.com/parcelwise/waybill/api"
)

// Kind is what a call asks for.
type Kind uint8

const (
	// Read is any request that changes nothing and has a key. The host sets Call.Request.
	Read Kind = iota
	// Write gets its id at its first send.
	Write
	// Retry, Cancel and Outcome are about an id that exists.
	Retry
	Cancel
	Outcome
	// Map asks for the map and the time. It waits in no queue.
	Map
	// Attempt is any request, for a host that makes its own retries (attempt.go). The host sets Call.Request.
	Attempt
	// Turn comes before NewID. It ends once the earlier writes have their ids (order.go).
	Turn
)

// Call is one request, from Submit to its final answer. The zero value is a Read.
type Call struct {
	// Owner is the host's, to find its own state by.
	Owner any
	// A write or a cancel that expires becomes an Outcome.
	Kind    Kind
	Request api.Request
	// Write is the body of a write, so that it needs no allocation, and the id of a cancel or a
	// look-up. Until a Write is first sent, it has no Client and no Seq.
	Write    api.WriteRequest
	Attempts int
	// Chained is for a Write. If it ends unsent, so do the later ones to its records.
	Chained bool
	// Save, if set, is called when a Write has its id. Nothing is sent until the host calls Saved.
	Save func()

	wrapper  api.Request_Write
	lastSend time.Duration // after which an Attempt is not sent
	minAfter uint64        // the After of a saved write
	number   uint64        // counts the calls that have started
	shard    uint32

	state  callState
	ended  bool // the host has been told
	hooks  [hooks]hook
	unsent bool // it is in Session.unsent
	spare  bool // it is in calls.spare

	position       position
	lane           *lane
	earlier, later *Call
	dead           *deadShard // that it waits for, if it has no lane

	// visits has the shards of its parts, other than its own, and yielding the later writes that wait so as not to cross it.
	visits   []uint32
	yielding []*Call

	// Where the call is: at most one of these is set.
	yieldsTo *Call
	link     *Link
	heap     *callHeap
	behind   bool
	saving   bool

	heapIndex           int
	firstSentAt, sentAt time.Duration
	gathersUntil        time.Duration // at the latest, if it waits on its link for its predecessor's answer
	due                 time.Duration // the earliest next attempt, or 0
	avoid               *node         // that sent the latest attempt elsewhere
	refusals            uint8         // for the backoff
	waits               uint8         // WAITING answers
	benched             bool          // it holds no place while it is not out
	keepsPlace          bool          // but for now it does, as its successor waits for it at a node
	charged             bool          // the next attempt comes out of the budget
}

// Init makes w a call of any kind but Read, Map and Attempt. The session keeps ops, which must never change.
// An id's lineage must be in w.Write already.
func (w *Call) Init(kind Kind, client string, seq, after uint64, key string, ops []*api.Op) {
	w.Kind, w.minAfter = kind, after
	w.Write.Client, w.Write.Seq, w.Write.After, w.Write.Key, w.Write.Ops = client, seq, after, key, ops
	w.askAs(kind)
}

// askAs sets what w's next attempts send about its id.
func (w *Call) askAs(kind Kind) {
	switch kind {
	case Cancel:
		id := w.id()
		id.FateSuffices = true // Otherwise nothing could settle a write to a key that the token does not cover.
		w.Request.Request = &api.Request_Cancel{Cancel: id}
	case Outcome:
		w.Request.Request = &api.Request_Outcome{Outcome: w.id()}
	default:
		w.wrapper.Write = &w.Write
		w.Request.Request = &w.wrapper
	}
}

func (w *Call) id() *api.WriteID {
	return &api.WriteID{Client: w.Write.Client, Seq: w.Write.Seq, Key: w.Write.Key, Lineage: w.Write.Lineage}
}

// Check refuses what a node would, so that a malformed write need never take a place in a lane.
func (w *Call) Check() *api.Answer {
	switch w.Kind {
	case Map, Attempt, Turn:
		return nil
	case Write:
		const someTime = 1_800_000_000_000_000
		w.Write.Client, w.Write.Seq = "someone", someTime
		defer func() { w.Write.Client, w.Write.Seq = "", 0 }()
	}
	return w.Request.Check()
}

func (w *Call) isWrite() bool { return w.Kind == Write || w.Kind == Retry }

func (w *Call) hasLane() bool { return w.isWrite() || w.Kind == Cancel }

func (w *Call) awaitsEvent() bool {
	return w.Kind == Read && w.Request.GetHistory().GetWaitMillis() != 0
}

func (w *Call) mayBeStale() bool { return w.Kind == Read && w.Request.MaxStaleMillis() != 0 }

func (w *Call) unstamped() bool { return w.Kind == Write && w.Write.Seq == 0 }

// resting reports whether nothing will send w, which is so only if it is abandoned.
func (w *Call) resting() bool {
	return w.link == nil && w.heap == nil && !w.behind && !w.saving && w.yieldsTo == nil
}

// A tag is a call's number and, in its low bits, the count of its attempts.
const attemptBits = 16

func (w *Call) tag() uint64 { return w.number<<attemptBits | uint64(uint16(w.Attempts)) }
