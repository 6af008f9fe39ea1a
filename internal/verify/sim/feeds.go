package sim

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
)

// feedLimits has values that FeedSeeds hit.
var feedLimits = [limit.Count][]int{limit.WaitingReads: {1, 2}}

// What only FeedSeeds reach.
const (
	ReaderWoken        Mark = "a read got an event that it had waited for"
	ReaderTimedOut     Mark = "a read waited in vain"
	ReadTrimmed        Mark = "a read began below the first event kept"
	CursorReplaced     Mark = "a cursor's history had been replaced by another"
	FirstCursorRefused Mark = "a cursor from before the first event was refused"
	EndTold            Mark = "a reader was told where its history had ended"
	RecordEmptied      Mark = "a record lost its last field"
	LateTrim           Mark = "a long history was trimmed"
)

// FeedMarks lists them.
var FeedMarks = append(limitMarks(&feedLimits), ReaderWoken, ReaderTimedOut, ReadTrimmed, CursorReplaced, FirstCursorRefused, EndTold, RecordEmptied, LateTrim)

// A feed's record has a history in historyField, and anything at all in otherField.
const otherField = "o"

var (
	feedKeys   = []string{"feed/1", "feed/2"}
	feedFields = []string{historyField, otherField}
)

// useFeeds turns a shape into one of FeedSeeds.
func (s *shape) useFeeds(d dice) {
	s.feeds, s.deletes = pick(d, 0.5, 0.9), pick(d, 0.01, 0.1, 0.4)
	s.followUps, s.expiry = pick(d, 0, 0.3), pick(d, 0, 0, s.expiry/4)
	s.think /= pick[time.Duration](d, 1, 2, 4)
	s.shrink(d, &feedLimits, 0.2)
	switch d.IntN(5) {
	case 0:
		s.useRealStore(d)
	case 1:
		s.tighten(d)
	}
}

// usesFeed draws nothing for the other seeds, whose runs stay as they were.
func (w *world) usesFeed() bool { return w.shape.feeds > 0 && w.dice.chance(w.shape.feeds) }

func appendOp(field, text string) *api.Op {
	return &api.Op{Op: &api.Op_Append{Append: &api.Append{Field: field, Event: text}}}
}

func (w *world) trimOp(key, field string) *api.Op {
	before := max(0, len(w.feed(key).latest().fields[field].events)+3-w.dice.IntN(12))
	return &api.Op{Op: &api.Op_Trim{Trim: &api.Trim{Field: field, Before: uint64(before)}}}
}

// draftForFeed makes a write of any operations in any order.
func (c *client) draftForFeed() *write {
	w := c.world
	wr := c.draft(pick(w.dice, feedKeys...))
	var ops []*api.Op
	for range pick(w.dice, 1, 1, 2, 5) {
		field := pick(w.dice, historyField, historyField, otherField)
		switch roll := w.dice.IntN(10); {
		case w.dice.chance(w.shape.deletes):
			ops = append(ops, &api.Op{Op: &api.Op_Delete{Delete: &api.Delete{Field: field}}})
		case w.dice.chance(w.shape.expiry):
			ops = append(ops, expireOp(pick[uint32](w.dice, 0, 1, 2)))
		case roll < 2:
			ops = append(ops, w.trimOp(wr.request.Key, field))
		case roll < 3 && field == otherField:
			ops = append(ops, &api.Op{Op: &api.Op_Set{Set: &api.Set{Field: field, To: pick(w.dice, "", "in")}}})
		default:
			for range pick(w.dice, 1, 1, 1, 8) {
				ops = append(ops, appendOp(field, fmt.Sprintf("%v.%d", wr, len(ops))))
			}
		}
	}
	wr.request.Ops = ops
	return wr
}

// alter changes an operation in the part that only a fingerprint can miss.
func alter(op *api.Op) {
	switch op := op.Op.(type) {
	case *api.Op_Append:
		op.Append.Event = "reused"
	case *api.Op_Trim:
		op.Trim.Before++
	case *api.Op_Set:
		op.Set.To = "reused"
	case *api.Op_Delete:
		op.Delete.Field = "reused"
	case *api.Op_Expire:
		op.Expire.TtlSeconds++
	}
}

// readFeed is any one read of a feed.
func (w *world) readFeed() *api.Request {
	key, field := pick(w.dice, feedKeys...), pick(w.dice, feedFields...)
	request := &api.HistoryRequest{Key: key, Field: field, Cursor: pick(w.dice, "", "", api.NewCursor)}
	switch w.dice.IntN(4) {
	case 0:
		return recordRequest(key)
	case 1:
		request.Last = uint32(1 + w.dice.IntN(12))
	default:
		length := len(w.feed(key).latest().fields[field].events)
		request.From, request.Limit = uint64(max(0, length+2-w.dice.IntN(12))), uint32(w.dice.IntN(6))
		request.SetWait(pick(w.dice, 0, 0, 300*time.Millisecond, time.Minute))
		if w.shape.format == newestFormat && request.Wait() == 0 && request.Cursor == "" && request.Limit%2 == 0 {
			request.Order = api.HistoryRequest_NEWEST
		}
	}
	return historyRequest(request)
}

func historyRequest(request *api.HistoryRequest) *api.Request {
	return &api.Request{Request: &api.Request_History{History: request}}
}

// consumer follows a feed by cursors. It starts afresh when it is told that it has lost its place.
type consumer struct {
	world      *world
	key, field string
	cursor     string
	// asked counts its requests. Only the answer to the last counts.
	asked int
}

func (w *world) startConsumers() {
	for _, c := range w.consumers {
		c.world = w // It comes from the cluster that this one is restored from.
		c.ask()
	}
	for range 1 + w.dice.IntN(4) {
		c := &consumer{world: w, key: pick(w.dice, feedKeys...), field: pick(w.dice, historyField, historyField, otherField), cursor: api.NewCursor}
		w.consumers = append(w.consumers, c)
		c.ask()
	}
}

func (c *consumer) ask() {
	w := c.world
	if w.calm {
		return
	}
	c.asked++
	asked := c.asked
	again := func() {
		if c.asked == asked {
			c.ask()
		}
	}
	request := &api.HistoryRequest{Key: c.key, Field: c.field, Cursor: c.cursor, Limit: uint32(w.dice.IntN(4))}
	request.SetWait(time.Minute)
	w.transmit(historyRequest(request), nil, func(response *api.Response) {
		switch {
		case c.asked != asked:
		case response.GetHistory() != nil:
			c.cursor = response.GetHistory().Cursor
		case response.GetAnswer().GetOutcome() == api.Outcome_INVALID:
			c.cursor = api.NewCursor
		}
		w.after(pick(w.dice, time.Millisecond, 50*time.Millisecond, 500*time.Millisecond), again)
	})
	w.after(3*time.Second, again)
}

// probeFeed demands of a calm cluster that a waiting read is woken. The record must have no deadline, or the event could go before it is read.
func (w *world) probeFeed(key string) {
	const patience = 1500 * time.Millisecond
	from := len(w.feed(key).latest().fields[historyField].events) + 1
	request := &api.HistoryRequest{Key: key, Field: historyField, From: uint64(from)}
	request.SetWait(time.Minute)
	a := w.submit(w.anyMember(), historyRequest(request), nil, nil)
	if a == nil {
		return
	}
	w.runFor(patience / 3)
	c := w.newClient()
	c.offset = int64(a.process.clusterTime()) - w.now.Microseconds()
	wr := c.draft(key)
	wr.request.Ops = wr.request.Ops[:1]
	c.issue(wr)
	w.runUntil(func() bool { return wr.final != nil || w.now > a.arrived+patience })
	inTime := wr.final != nil && len(w.feed(key).latest().fields[historyField].events) >= from
	w.runUntil(func() bool { return a.response != nil || a.process.ended })
	if page := a.response.GetHistory(); inTime && page != nil && len(page.Events) == 0 {
		w.violate(ReadersWoken, "the %v goes on waiting after %v", a, wr)
	}
}
