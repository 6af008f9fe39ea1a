package api

import (
	"fmt"
	"time"
)

// NewCursor stands in a request for a cursor that the reader does not have yet.
const NewCursor = "new"

// Cursor is what the text of one holds. Only nodes need look inside.
type Cursor struct {
	// Incarnation tells a history from others that have had its name. It is 0 if there was none yet.
	Incarnation uint64
	// Lineage tells a shard from those that were restored from it.
	Lineage uint64
	// Position is that of the next event.
	Position uint64
	// EmptyAt stands in for an incarnation: it is a moment in the shard's log at which the history had no event.
	// Cursors that 1.0.0 gave lack it.
	EmptyAt uint64
}

// Consumers have saved cursors in this layout, which has three numbers. So EmptyAt takes the
// incarnation's place, with emptyMark set. Both are times in µs, which leave that bit free.
const (
	cursorLayout = "%x-%x-%d"
	emptyMark    = 1 << 63
)

func (c Cursor) String() string {
	history := c.Incarnation
	if history == 0 && c.EmptyAt != 0 {
		history = c.EmptyAt | emptyMark
	}
	return fmt.Sprintf(cursorLayout, history, c.Lineage, c.Position)
}

// NewestFirst reports whether r, which may be nil, reads from the newest event back.
func (r *HistoryRequest) NewestFirst() bool { return r.GetOrder() == HistoryRequest_NEWEST }

// Start returns where the request begins, and false if its cursor is malformed. Position 0 is the first event in the request's order.
func (r *HistoryRequest) Start() (start Cursor, ok bool) {
	if !r.resumes() {
		return Cursor{Position: r.GetFrom()}, true
	}
	_, err := fmt.Sscanf(r.Cursor, cursorLayout, &start.Incarnation, &start.Lineage, &start.Position)
	if start.Incarnation&emptyMark != 0 {
		start.Incarnation, start.EmptyAt = 0, start.Incarnation&^emptyMark
	}
	return start, err == nil && start.String() == r.Cursor
}

func (r *HistoryRequest) resumes() bool { return r.GetCursor() != "" && r.Cursor != NewCursor }

// Wait returns how long the read may wait for an event.
func (r *HistoryRequest) Wait() time.Duration {
	return time.Duration(r.GetWaitMillis()) * time.Millisecond
}

// SetWait rounds up, so that only no wait is taken for none.
func (r *HistoryRequest) SetWait(wait time.Duration) {
	const longest = 1000 * time.Hour
	r.WaitMillis = uint32((min(max(wait, 0), longest) + time.Millisecond - 1) / time.Millisecond)
}

// Again returns the request that goes on waiting after a page. Without a cursor, that must be an empty one.
func (r *HistoryRequest) Again(page *HistoryPage, wait time.Duration) *HistoryRequest {
	again := r.CloneVT()
	again.SetWait(wait)
	if page.GetCursor() != "" {
		again.From, again.Cursor = 0, page.Cursor
	}
	return again
}

// IsWhole reports whether r asks for a record with the newest events of all its histories. Only the stream has a response for that.
func (r *HistoryRequest) IsWhole() bool { return r.GetLast() != 0 && r.Field == "" && r.Cursor == "" }

// NoField refuses such a request where a page is expected.
func NoField() *Answer { return Refusal(Cause_MALFORMED, "field is missing") }

func (c *checker) history(r *HistoryRequest) {
	if !r.IsWhole() {
		c.name("field", r.GetField(), MaxFieldSize)
	}
	_, wellFormed := r.Start()
	switch {
	case !wellFormed:
		c.refuse(Cause_MALFORMED, "cursor must be %q, or come from a page", NewCursor)
	case r.resumes() && (r.From != 0 || r.Last != 0):
		c.refuse(Cause_MALFORMED, "a page's cursor says where to start: leave out from and last")
	case r.GetLast() != 0 && (r.From != 0 || r.Limit != 0 || r.WaitMillis != 0):
		c.refuse(Cause_MALFORMED, "last goes without from, limit and wait")
	case HistoryRequest_Order_name[int32(r.GetOrder())] == "":
		c.refuse(Cause_MALFORMED, "order must be oldest or newest")
	case r.NewestFirst() && (r.Last != 0 || r.WaitMillis != 0):
		c.refuse(Cause_MALFORMED, "the order newest goes without last and wait: limit says how many events to give")
	case r.Wait() > MaxWait:
		c.refuse(Cause_TOO_LARGE, "wait is %v, and the limit is %v", r.Wait(), MaxWait)
	}
}
