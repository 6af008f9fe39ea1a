package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/model/call"
)

// followUpLimits has values that FollowUpSeeds hit.
var followUpLimits = [limit.Count][]int{
	limit.QueueBytes:       {1, 1500, 4000},
	limit.QueueMemory:      {1, 100},
	limit.DeliveryBytes:    {1, 500},
	limit.RefusedFollowUps: {1, 3},
}

// What only FollowUpSeeds reach.
const (
	FollowUpApplied Mark = "a follow-up applied"
	FollowUpLate    Mark = "a follow-up was done after its write's id had expired"
	FollowUpRefused Mark = "a follow-up was refused"
	RefusedListed   Mark = "a refused follow-up was read"
	RefusedCleared  Mark = "a refused follow-up was cleared"
	SlotReused      Mark = "a follow-up took the slot of another"
	SlotSwept       Mark = "a spent slot was blanked"
)

// FollowUpRestored is for RestoredFollowUpSeeds.
const FollowUpRestored Mark = "a restore found a follow-up still queued"

// FollowUpMarks lists those of FollowUpSeeds.
var FollowUpMarks = append(limitMarks(&followUpLimits),
	FollowUpApplied, FollowUpLate, FollowUpRefused, RefusedListed, RefusedCleared, SlotReused, SlotSwept)

// useFollowUps turns a shape into one of FollowUpSeeds.
func (s *shape) useFollowUps(d dice) {
	s.followUps, s.expiry = pick(d, 0.1, 0.5, 0.9), pick(d, 0, 0, s.expiry)
	s.shards = max(s.shards, pick(d, 1, 2, 2, 3))
	s.shrink(d, &followUpLimits, pick(d, 0, 0.3, 0.7))
	switch d.IntN(10) {
	case 0:
		s.useRealStore(d)
	case 1, 2:
		s.tighten(d)
	case 3, 4:
		s.think /= 4
	}
}

// addFollowUps may give a draft some. Like a write, each counts itself and appends a text of its
// own, so the checks of reads and of stores cover it. A few add to a history, which cannot be done.
func (w *world) addFollowUps(wr *write) *write {
	if !w.dice.chance(w.shape.followUps) {
		return wr
	}
	for i := range pick(w.dice, 1, 1, 2, api.MaxFollowUps) {
		text := fmt.Sprintf("%v>%d", wr, i)
		then := &api.FollowUp{Key: pick(w.dice, w.keys...), Ops: []*api.Op{
			{Op: &api.Op_Append{Append: &api.Append{Field: historyField, Event: text}}},
			{Op: &api.Op_Add{Add: &api.Add{Field: counterField, Amount: 1}}},
		}}
		if w.dice.chance(w.shape.expiry) {
			then.Ops = append(then.Ops, expireOp(pick[uint32](w.dice, 0, 1, 2)))
		}
		doomed := w.dice.chance(0.05)
		if doomed {
			then.Ops[1].GetAdd().Field = historyField
		}
		if !doomed && w.usesFeed() {
			then.Key = pick(w.dice, feedKeys...)
			then.Ops[1] = w.trimOp(then.Key, historyField)
		}
		wr.request.Then = append(wr.request.Then, then)
		w.followUps[text] = &followUp{text: text, of: wr, then: then, doomed: doomed}
	}
	return wr
}

// tendRefused is an operator, who reads a shard's list of refused follow-ups, and may clear what was read.
func (w *world) tendRefused() {
	l := pick(w.dice, w.ledgers...)
	if full := slices.IndexFunc(w.ledgers, w.listIsFull); full >= 0 && w.calm {
		l = w.ledgers[full]
		for i := range 10 {
			w.after(time.Duration(i)*50*time.Millisecond, func() { w.readRefused(l) })
		}
	} else if !w.calm {
		w.readRefused(l)
	}
}

func (w *world) listIsFull(l *ledger) bool {
	return len(l.books.refused)-l.books.cleared >= w.limits.Of(limit.RefusedFollowUps)
}

func (w *world) readRefused(l *ledger) {
	w.operate(&api.RefusedRequest{Shard: l.shard}, func(page *api.RefusedPage) {
		l := w.ledgers[l.shard] // It may have been recovered.
		w.checkRefusedPage(l, page)
		if n := len(page.Refused); n > 0 && (w.calm || w.dice.chance(0.3)) {
			through := page.Refused[n-1].Position
			l.books.mayClear = max(l.books.mayClear, int(through))
			w.operate(&api.RefusedRequest{Shard: l.shard, ClearThrough: through}, func(*api.RefusedPage) {})
		}
	})
}

// operate sends an operator's request to any node over the bad network.
func (w *world) operate(request *api.RefusedRequest, then func(*api.RefusedPage)) {
	m := w.anyMember()
	w.carry(func() {
		if p := m.process; p != nil {
			sent := &api.Request{Request: &api.Request_Refused{Refused: request}}
			p.input.Calls = append(p.input.Calls, call.New(sent, pageReplier(then)))
			p.wake()
		}
	})
}

type pageReplier func(*api.RefusedPage)

func (then pageReplier) Reply(response *api.Response) {
	if page := response.GetRefused(); page != nil {
		then(page)
	}
}
