package owner

import (
	"cmp"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
)

// The follow-ups of a record's writes must reach any other key in the order of those writes. But each goes through its write's
// home, and the lines of different homes have no order among them. So from format 10 on, the record's shard keeps a trail of each
// such follow-up until its home says that it is done, or else its target. Meanwhile a write to the record from another home waits, if it has a
// follow-up for the same key. The shard's own queue serves as the trails of the writes whose home it is.

// mostTrails bounds a shard's trails of the follow-ups for any one shard, since a new owner reads them all before it serves.
// They pile up only while those follow-ups can't be delivered. Only tests change it.
var mostTrails = 64 << 10

// trails has a shard's.
type trails struct {
	owner  *Owner
	slots  slots
	byPair map[uint64]*trail
	byWay  map[lock.Way]*way
	// byTarget counts them.
	byTarget map[uint32]int
}

type trail struct {
	lock.Trail
	// slot is -1 if the log does not have the trail, as it stands for an item in the shard's own queue.
	slot int
	// waiting has writes and prepares, in order of arrival.
	waiting []*task
}

// way has the trails that one question to a home is about.
type way struct {
	trails []*trail
	// asking is set while that is open, and unanswered if the home did not answer the last.
	asking, unanswered bool
}

func newTrails(o *Owner) trails {
	return trails{owner: o, byPair: map[uint64]*trail{}, byWay: map[lock.Way]*way{}, byTarget: map[uint32]int{}}
}

// start takes the slots that a new owner has found.
func (ts *trails) start(found []*lock.Trail) {
	ts.slots = slotsOf(found)
	for slot, t := range found {
		if t != nil {
			ts.place(*t, slot)
		}
	}
}

func (ts *trails) place(kept lock.Trail, slot int) *trail {
	tr := &trail{Trail: kept, slot: slot}
	if ts.byWay[tr.Way] == nil {
		ts.byWay[tr.Way] = new(way)
	}
	w := ts.byWay[tr.Way]
	// A trail of another home is replaced only if its write's own has not waited, in an upgrade or after a forced recovery.
	ts.byPair[tr.Pair], w.trails = tr, append(w.trails, tr)
	ts.byTarget[tr.Target]++
	return tr
}

// isFullFor reports whether a prepare has a follow-up for a shard that has too many trails. The prepare is then answered.
func (ts *trails) isFullFor(t *task, then []uint64) bool {
	for _, to := range then {
		if target := api.ShardOfHash(to, ts.owner.env.Shards); ts.byTarget[target] >= mostTrails {
			refusal := lockedAnswer("too many follow-ups of earlier writes to this shard have yet to reach shard %d", target)
			refusal.Stuck = true
			ts.owner.answer(t, refusal)
			return true
		}
	}
	return false
}

// hashesOf returns the hashes of the keys of some encoded follow-ups, or none before format 10.
func (o *Owner) hashesOf(then [][]byte) (hashes []uint64) {
	if o.env.Formats.Uses(cluster.Format10) {
		for _, f := range then {
			hashes = append(hashes, keyHashOf(f))
		}
	}
	return hashes
}

// leave logs the trails of a part's commit.
func (ts *trails) leave(part *api.QueuedFollowUp, home uint32) {
	o := ts.owner
	for i, to := range part.Then {
		number := part.FirstThen + uint64(i)
		kept := lock.Trail{Pair: followup.PairOf(part.Lock.KeyHash, to), Way: lock.Way{Home: home, Target: api.ShardOfHash(to, o.env.Shards)}, Number: number}
		tr := ts.byPair[kept.Pair]
		if tr == nil || tr.Way != kept.Way {
			tr = ts.place(kept, -1)
		}
		if tr.Trail = kept; tr.slot < 0 {
			tr.slot = o.parts.takeSlot(&ts.slots)
		}
		o.logPrivate(followup.TrailKey(tr.slot), tr.Append(o.env.privateHead))
	}
}

// ahead returns a trail that a home's write to a record must wait for, if it has follow-ups for these keys.
// A write of the trail's own home waits only behind others, which it could otherwise keep waiting for ever.
func (ts *trails) ahead(record uint64, then []uint64, home uint32) *trail {
	o := ts.owner
	for _, to := range then {
		pair, target := followup.PairOf(record, to), api.ShardOfHash(to, o.env.Shards)
		if tr := ts.byPair[pair]; tr != nil && (tr.Home != home || len(tr.waiting) > 0) {
			return tr
		} else if home == o.shard {
			continue
		}
		if number := o.followUps.source.queue.LastOf(target, pair); number != 0 {
			return ts.place(lock.Trail{Pair: pair, Way: lock.Way{Home: o.shard, Target: target}, Number: number}, -1)
		}
	}
	return nil
}

// holdsBack reports whether a write or a prepare must wait for an earlier write's follow-up. The task then waits or is answered.
func (ts *trails) holdsBack(t *task, record uint64, then []uint64, home uint32) bool {
	o, tr := ts.owner, ts.ahead(record, then, home)
	if tr == nil {
		return false
	}
	ts.ask(tr.Way)
	if earlier := slices.IndexFunc(tr.waiting, func(other *task) bool { return isSamePrepare(other, t) }); earlier >= 0 {
		o.answer(tr.waiting[earlier], renewedAnswer(1))
		o.tasks.setAside(t)
		tr.waiting[earlier] = t
	} else if ts.byWay[tr.Way].unanswered {
		tr.refuse(o, t)
	} else if o.setAside(t, len(tr.waiting)) {
		tr.waiting = append(tr.waiting, t)
	}
	return true
}

// holdsBackOwn is holdsBack for a write whose home is this shard.
func (o *Owner) holdsBackOwn(t *task, then [][]byte) bool {
	ts := &o.parts.trails
	return len(ts.byPair) > 0 && ts.holdsBack(t, t.call.Brief().KeyID.Hash, o.hashesOf(then), o.shard)
}

func prepareOf(t *task) *api.QueuedFollowUp {
	if t.answered() || t.call.Brief().IsWrite() {
		return nil
	}
	return t.call.Request().GetDelivery().GetPrepare()
}

func isSamePrepare(a, b *task) bool {
	first, second := prepareOf(a), prepareOf(b)
	return first != nil && second != nil && first.Seq == second.Seq && first.Client == second.Client && first.Lock.EqualVT(second.Lock)
}

func (tr *trail) refuse(o *Owner, t *task) {
	refusal := lockedAnswer("an earlier write to the record has a follow-up for the same key, which has yet to go from shard %d to shard %d", tr.Home, tr.Target)
	refusal.Stuck = prepareOf(t) != nil
	o.answer(t, refusal)
}

// ask has a home say when the first follow-up on a way is done.
func (ts *trails) ask(about lock.Way) { ts.askShard(about.Home, about) }

func (ts *trails) askShard(shard uint32, about lock.Way) {
	o, w := ts.owner, ts.byWay[about]
	if w.asking || !o.Serves() {
		return
	}
	w.asking = true
	first := slices.MinFunc(w.trails, func(a, b *trail) int { return cmp.Compare(a.Number, b.Number) })
	awaited := &api.FollowUpGap{Source: about.Home, Target: about.Target, Through: first.Number}
	o.env.Deliver(&api.Delivery{Source: o.shard, Target: shard, Term: o.applied.Term, Awaited: awaited}, o)
}

// asked takes the response to that question.
func (ts *trails) asked(d *api.Delivery, done *api.Delivered) {
	o, about := ts.owner, lock.Way{Home: d.Awaited.Source, Target: d.Awaited.Target}
	w, ofHome := ts.byWay[about], d.Target == about.Home
	if w.asking, w.unanswered = false, done == nil || !ofHome; done == nil {
		if ofHome && about.Target != about.Home {
			ts.askShard(about.Target, about) // The home may have died after the delivery.
		}
		return
	}
	// No write that goes on from here is logged with a time before that of the follow-up, so no backup's cut has both queued.
	o.notBefore = max(o.notBefore, done.Time)
	var waiting []*task
	w.trails = slices.DeleteFunc(w.trails, func(tr *trail) bool {
		if tr.Number > done.Mark.GetNumber() {
			return false
		}
		if waiting = append(waiting, tr.waiting...); ts.byPair[tr.Pair] == tr {
			delete(ts.byPair, tr.Pair)
		}
		if ts.byTarget[tr.Target]--; tr.slot >= 0 {
			o.inOneEntry(func() { o.parts.freeSlot(&ts.slots, tr.slot, followup.TrailKey(tr.slot)) })
		}
		return true
	})
	if len(w.trails) == 0 {
		delete(ts.byWay, about)
	} else if ofHome && slices.ContainsFunc(w.trails, func(tr *trail) bool { return len(tr.waiting) > 0 }) {
		ts.ask(about)
	}
	for _, t := range waiting {
		o.resume(t)
	}
}

// tick asks about all trails, and sends away the calls that may wait for long.
func (ts *trails) tick() {
	o := ts.owner
	for _, about := range slices.SortedFunc(maps.Keys(ts.byWay), func(a, b lock.Way) int {
		return cmp.Or(cmp.Compare(a.Home, b.Home), cmp.Compare(a.Target, b.Target))
	}) {
		ts.ask(about)
		w := ts.byWay[about]
		for _, tr := range w.trails {
			for _, t := range tr.waiting {
				if w.unanswered || o.isEnding(t) {
					tr.refuse(o, t)
				}
			}
			tr.waiting = slices.DeleteFunc(tr.waiting, (*task).answered)
		}
	}
}

// takeAwaited is the home's side of the question. It answers only on a commit, as a deposed owner may lack follow-ups.
func (s *source) takeAwaited(t *task, awaited *api.FollowUpGap) {
	o := s.owner
	if !s.queue.Holds(awaited.Target, awaited.Through) {
		mark := &api.DeliveryMark{Number: max(awaited.Through, s.queue.Receipt(awaited.Target).Through)}
		o.inOneEntry(func() {
			o.replyOnCommit(t, &api.Response{Response: &api.Response_Delivered{Delivered: &api.Delivered{Mark: mark, Time: o.open().times.Time}}})
		})
	} else if o.setAside(t, len(s.awaiting)) {
		s.awaiting = append(s.awaiting, t)
	}
}

// takeAwaited is the target's side of the question. It answers only on a commit, as its mark may be in a pending entry.
func (tg *target) takeAwaited(t *task, awaited *api.FollowUpGap) {
	if o := tg.owner; tg.awaitMark(t, awaited.Source) {
		o.inOneEntry(func() { o.replyOnCommit(t, delivered(tg.marks[awaited.Source], o.open().times.Time)) })
	}
}

// answerAwaited follows any word that follow-ups are done.
func (s *source) answerAwaited() {
	awaiting := s.awaiting
	s.awaiting = nil
	for _, t := range awaiting {
		s.owner.resume(t)
	}
}
