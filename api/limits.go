package api

import (
	"fmt"
	"time"
	"unicode/utf8"
)

// Limits on a request. Sizes are in bytes.
const (
	MaxClientSize = 128
	MaxKeySize    = 512
	MaxFieldSize  = 64
	MaxStateSize  = 128
	MaxEventSize  = 64 << 10

	// MaxOps bounds the operations of a write, its parts and its follow-ups, taken together.
	MaxOps       = 64
	MaxFollowUps = 4
	// MaxWith bounds the parts of a write.
	MaxWith = 16
	// MaxFollowUpSize bounds the events of one follow-up or of one part, taken together.
	MaxFollowUpSize = MaxEventSize

	// MaxWriteSize bounds the events of a write, its parts and its follow-ups, taken together.
	MaxWriteSize = 256 << 10

	// MaxFields bounds a record. A write that would pass it fails as a condition does.
	MaxFields = 128

	DefaultPageEvents = 100
	MaxPageEvents     = 1000
	// MaxPageSize ends a page of history early, after at least one event.
	MaxPageSize = 512 << 10

	// MaxWait bounds how long a read may wait for an event.
	MaxWait = 5 * time.Minute

	// MaxBatch bounds the writes of a batch, and the keys of a read of many records. MaxBatchSize bounds the body of either.
	MaxBatch     = 1000
	MaxBatchSize = 2 << 20
	// MaxRecordsSize bounds the answer to such a read, as protobuf. gRPC's clients take 4 MiB unless they are told otherwise.
	MaxRecordsSize = 3 << 20

	// MaxFrameSize bounds one encoded request or response.
	MaxFrameSize = 1 << 20
)

// A seq outside the years 2020 to 2200 is taken for a counter or for a time in another unit.
const (
	MinSeq = 1_577_836_800_000_000
	MaxSeq = 7_258_118_400_000_000
)

// Check returns an INVALID answer if r is malformed or passes a limit, and nil otherwise.
// Plain applies the same rules to encoded writes, so a new one belongs there too.
func (r *Request) Check() *Answer {
	var c checker
	switch body := r.Request.(type) {
	case *Request_Write:
		c.write(body.Write)
	case *Request_Cancel:
		c.id(body.Cancel.GetClient(), body.Cancel.GetSeq())
		if body.Cancel.GetDoubted() != nil {
			c.refuse(Cause_MALFORMED, "doubted is only for a look-up")
		}
	case *Request_Outcome:
		c.id(body.Outcome.GetClient(), body.Outcome.GetSeq())
		c.doubted(body.Outcome)
	case *Request_History:
		c.history(body.History)
	case *Request_Record, *Request_Route:
	case *Request_Map, *Request_Ping:
		return nil
	default:
		c.refuse(Cause_MALFORMED, "the request is empty, or of a kind that this version does not know")
	}
	c.name("key", r.Key(), MaxKeySize)
	return c.refusal
}

// checker keeps the first fault that it finds.
type checker struct {
	refusal *Answer
}

func (c *checker) refuse(cause Cause, format string, args ...any) {
	if c.refusal == nil {
		c.refusal = Refusal(cause, fmt.Sprintf(format, args...))
	}
}

func (c *checker) write(w *WriteRequest) {
	c.id(w.GetClient(), w.GetSeq())
	if IsClaim(w.GetKey()) {
		c.claim(w)
	}
	switch after := w.GetAfter(); {
	case after >= w.GetSeq():
		c.refuse(Cause_MALFORMED, "after must be less than seq: it names an earlier write")
	case after != 0 && after < MinSeq:
		c.refuse(Cause_MALFORMED, "after must be 0 or the seq of an earlier write")
	}
	c.content(w)
}

func (c *checker) doubted(id *WriteID) {
	if id.GetDoubted() == nil {
		return
	}
	if id.Doubted.Write.GetKey() != id.Key {
		c.refuse(Cause_MALFORMED, "the doubted write must have the look-up's key")
	}
	if len(id.Doubted.Write.GetWith()) > 0 {
		c.refuse(Cause_MALFORMED, "a doubted write is from an outbox of 1.1.0, and so can have no parts")
	}
	c.content(id.Doubted.Write)
}

func (c *checker) content(w *WriteRequest) {
	count, size := len(w.GetOps()), c.ops(w.GetOps())
	if len(w.GetThen()) > MaxFollowUps {
		c.refuse(Cause_TOO_LARGE, "then has %d follow-ups, and the limit is %d", len(w.Then), MaxFollowUps)
	}
	for _, f := range w.GetThen() {
		count, size = count+len(f.GetOps()), size+c.followUp(f)
	}
	c.partKeys(w)
	for _, p := range w.GetWith() {
		count, size = count+len(p.GetOps()), size+c.part(p.GetKey(), p.GetOps())
	}
	if count > MaxOps {
		c.refuse(Cause_TOO_LARGE, "the write has %d operations, and the limit is %d", count, MaxOps)
	}
	if size > MaxWriteSize {
		c.refuse(Cause_TOO_LARGE, "the events come to %d bytes, and the limit is %d", size, MaxWriteSize)
	}
}

// ops returns the size of their events.
func (c *checker) ops(ops []*Op) (size int) {
	if len(ops) == 0 {
		c.refuse(Cause_MALFORMED, "ops is empty: give at least one, such as add, append or move")
	}
	for _, op := range ops {
		c.op(op)
		size += len(op.GetAppend().GetEvent())
	}
	return size
}

func (c *checker) op(op *Op) {
	switch body := op.GetOp().(type) {
	case *Op_Add:
		add := body.Add
		c.name("field", add.GetField(), MaxFieldSize)
		if add != nil && add.Min != nil && add.Max != nil && *add.Min > *add.Max {
			c.refuse(Cause_MALFORMED, "min is greater than max")
		}
	case *Op_Append:
		c.name("field", body.Append.GetField(), MaxFieldSize)
		c.text("event", body.Append.GetEvent(), MaxEventSize)
	case *Op_Move:
		c.name("field", body.Move.GetField(), MaxFieldSize)
		c.text("from", body.Move.GetFrom(), MaxStateSize)
		c.text("to", body.Move.GetTo(), MaxStateSize)
	case *Op_Set:
		c.name("field", body.Set.GetField(), MaxFieldSize)
		c.text("to", body.Set.GetTo(), MaxStateSize)
	case *Op_Trim:
		c.name("field", body.Trim.GetField(), MaxFieldSize)
	case *Op_Delete:
		c.name("field", body.Delete.GetField(), MaxFieldSize)
	case *Op_Expire:
	default:
		c.refuse(Cause_MALFORMED, "each operation must be one of add, append, move, set, trim, delete and expire")
	}
}

func (c *checker) id(client string, seq uint64) {
	c.name("client", client, MaxClientSize)
	if seq < MinSeq || seq > MaxSeq {
		c.refuse(Cause_MALFORMED, "seq %d is not a time: use the time of the write's first send, "+
			"in microseconds since 1970, as given by GET /v1/time or by `now` in any answer", seq)
	}
}

func (c *checker) name(what, value string, limit int) {
	if value == "" {
		c.refuse(Cause_MALFORMED, "%s is missing", what)
	}
	c.text(what, value, limit)
}

func (c *checker) text(what, value string, limit int) {
	switch {
	case len(value) > limit:
		c.refuse(Cause_TOO_LARGE, "%s has %d bytes, and the limit is %d", what, len(value), limit)
	case !utf8.ValidString(value):
		c.refuse(Cause_MALFORMED, "%s is not UTF-8", what)
	}
}
