package sim

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
)

// The promises to consumers of changes.
const (
	ChangesOnce Property = "a consumer gets each change once, in its key's order, and as its client was told"
	LossesTold  Property = "a consumer is told of every gap and every recovery, and of no other"
)

// A happening is a change, as the ledger has worked it out from a client's request. Clients' answers are held to the same.
type happening struct {
	change *api.Change
	entry  *loggedEntry
}

func (l *ledger) noteChange(e *loggedEntry, change *api.Change) {
	if l.happened == nil {
		l.happened = map[string][]happening{}
	}
	change.Shard, change.Time = l.shard, e.times.Time
	l.happened[change.Key] = append(l.happened[change.Key], happening{change, e})
}

func (l *ledger) noteApplied(e *loggedEntry, wr *write, answer *api.Answer) {
	r := wr.request
	change := &api.Change{Key: r.Key, Client: r.Client, Seq: r.Seq, Ops: r.Ops, Results: answer.Results}
	if wr.followsUp && !wr.isPart {
		change.Kind = api.Change_FOLLOW_UP
	}
	if answer.Outcome == api.Outcome_APPLIED {
		l.noteChange(e, change)
	}
}

// recordAfter returns what a key's first changes leave, less its deadline. It is nil if that is nothing.
func recordAfter(happened []happening) *api.Record {
	r := &api.Record{Counters: map[string]int64{}, States: map[string]string{}, Histories: map[string]uint64{}}
	for _, h := range happened {
		if h.change.Kind == api.Change_EXPIRY {
			clear(r.Counters)
			clear(r.States)
			clear(r.Histories)
		}
		if whole := h.change.Record; whole != nil {
			maps.Copy(r.Counters, whole.Counters)
			maps.Copy(r.Histories, whole.Histories)
		}
		for i, op := range h.change.Ops {
			switch result := h.change.Results[i]; {
			case op.GetAdd() != nil:
				r.Counters[op.GetAdd().Field] = result.GetTotal()
			case op.GetAppend() != nil:
				r.Histories[op.GetAppend().Field] = result.GetPosition()
			case op.GetMove() != nil && op.GetMove().From == "" && op.GetMove().To == "": // It creates nothing.
			case op.GetMove() != nil, op.GetSet() != nil:
				r.States[cmp.Or(op.GetMove().GetField(), op.GetSet().GetField())] = result.GetState()
			case op.GetDelete() != nil:
				delete(r.Counters, op.GetDelete().Field)
				delete(r.States, op.GetDelete().Field)
				delete(r.Histories, op.GetDelete().Field)
			}
		}
	}
	if r.SizeVT() == 0 {
		return nil
	}
	return r
}

// expiredAt reports whether the record that a key's first changes leave has expired by an entry.
func expiredAt(happened []happening, e *loggedEntry) bool {
	var due uint64
	for i, h := range happened {
		if at := h.change.Record.GetExpiresAt(); at != 0 {
			due = at - h.entry.times.Skipped
		}
		for _, op := range h.change.Ops {
			if expire := op.GetExpire(); expire != nil {
				d, _ := setDeadline(expire, new(write), h.entry)
				due = d.due
			}
		}
		if due != 0 && recordAfter(happened[:i+1]) == nil {
			due = 0
		}
	}
	return e != nil && due != 0 && due <= e.times.Odometer()
}

// lastBefore returns the entry whose times a replica has just before an index, or nil. Raft's own entries have none, and are not in the ledger.
func (l *ledger) lastBefore(index uint64) *loggedEntry {
	if index == 0 {
		return nil // No replica of this generation was before an inherited entry.
	}
	for i := index - 1; i > 0; i-- {
		if e := l.entries[i]; e != nil {
			return e
		}
	}
	if len(l.inherited) == 0 {
		return nil
	}
	return l.inherited[len(l.inherited)-1]
}

// hasLapsed reports whether such a record had expired before the entry with its next change, so that a copy could find it so.
// That next change must be its erasure. A record that takes a part first was locked, and belongs in a copy.
func (l *ledger) hasLapsed(happened []happening, count int) bool {
	if count < len(happened) {
		return happened[count].change.Kind == api.Change_EXPIRY && expiredAt(happened[:count], l.lastBefore(happened[count].entry.index))
	}
	return expiredAt(happened, l.last)
}

// A share is what a subscriber has had of one shard, in one generation.
type share struct {
	ledger *ledger
	// Every change after the entry start is owed, unless a record has it.
	start    uint64
	position uint64
	// had counts each key's changes up to the last that it knows of. For the keys in known, the next must follow on.
	had   map[string]int
	known map[string]bool
	// changed is set once it has had any but records.
	changed bool
}

// begin is for a subscriber's start, and for a loss that it has accepted.
func (s *subscriber) begin(l *ledger, accepted bool) {
	sh := s.shares[l.shard]
	if sh == nil || sh.ledger != l {
		sh = &share{ledger: l, had: map[string]int{}}
		s.shares[l.shard] = sh
	}
	sh.start, sh.known, sh.changed = l.last.index, map[string]bool{}, false
	if accepted {
		sh.start = math.MaxUint64 // It is set once the subscriber stops accepting.
	}
}

func (w *world) takeRefusal(s *subscriber, lineage string, refusal *api.Answer) {
	keep := w.layout().KeepLog
	for _, layout := range w.layouts {
		keep = min(keep, layout.KeepLog)
	}
	switch tooOld := w.shape.retainedLog < roomyLog || w.mostCounted(w.now-s.caughtUp+5*time.Second) >= keep; {
	case refusal.Outcome == api.Outcome_UNKNOWN:
		return
	case refusal.Cause == api.Cause_TRIMMED && tooOld:
		w.reach(ConsumerTooLate)
	case refusal.Cause == api.Cause_REWOUND && lineage != s.lineage:
		w.reach(ConsumerRewound)
	default:
		w.violate(LossesTold, "a consumer gets %v without cause", refusal)
	}
	s.request.AcceptLoss = true
}

func (w *world) takePage(s *subscriber, page *api.ChangePage) {
	r := &s.request
	if r.Cursor != "" && !r.AcceptLoss && (page.Lineage != s.lineage || len(page.Lost) > 0) {
		w.violate(LossesTold, "a consumer goes on unasked in the lineage %s, and has lost %v", page.Lineage, page.Lost)
	}
	for _, l := range w.ledgers {
		sh, lost := s.shares[l.shard], slices.Contains(page.Lost, l.shard)
		// The lineage changes before the shard is founded anew.
		founded := sh != nil && sh.ledger != l && sh.start == math.MaxUint64 && len(sh.known) == 0
		if r.Cursor == "" && l.shard%r.Parts == r.Part%r.Parts || lost || founded {
			s.begin(l, r.Cursor != "" || l.generation < w.layout().Generation(l.shard))
		}
	}
	for _, change := range page.Changes {
		w.takeChange(s, change)
		if slices.Contains(page.Stuck, change.Shard) {
			w.reach(GivenWithoutOwner)
		}
	}
	if r.Until != 0 {
		w.checkThrough(s, page.Through)
		if page.Through >= r.Until {
			w.reach(ConsumerMadeSure)
			r.Until = page.Now + 1
		}
	}
	if !page.More && len(page.Stuck) == 0 {
		s.caughtUp, r.AcceptLoss = w.now, false
		for _, sh := range s.shares {
			if sh != nil {
				sh.start = min(sh.start, sh.ledger.last.index)
			}
		}
	}
	r.Cursor, s.lineage = page.Cursor, page.Lineage
}

func (w *world) takeChange(s *subscriber, change *api.Change) {
	sh, key, position := s.shares[change.Shard], change.Key, change.Position
	if sh == nil || !strings.HasPrefix(key, s.request.Prefix) {
		w.violate(ChangesOnce, "a consumer gets %v, which is not of its part or prefix", change)
	}
	if position < sh.position || position == sh.position && change.Kind != api.Change_RECORD {
		w.violate(ChangesOnce, "a consumer gets %v after the position %d", change, sh.position)
	}
	const positionsPerEntry = 100_000
	happened, index := sh.ledger.happened[key], position/positionsPerEntry
	sh.position, change.Position = position, 0
	// A record that an import has created is a change like any other. One from a copy comes after its entry's changes.
	if change.Kind == api.Change_RECORD && (position+1)%positionsPerEntry == 0 {
		count := countUpTo(happened, index)
		change.Record.ExpiresAt = 0
		if want := recordAfter(happened[:count]); sh.known[key] || s.request.From != api.ChangesRequest_RECORDS || !want.EqualVT(change.Record) {
			w.violate(ChangesOnce, "a consumer gets %v. It should be %v, and the first of its key", change, want)
		}
		if expiredAt(happened[:count], sh.ledger.lastBefore(index+1)) && !sh.ledger.wasLocked(key, index) {
			w.violate(ChangesOnce, "a consumer gets %v, which has expired and has no lock", change)
		}
		if w.reach(RecordGiven); sh.changed {
			w.reach(GivenAmidCopy)
		}
		sh.had[key], sh.known[key] = count, true
		return
	}
	skipped := slices.IndexFunc(happened[sh.had[key]:], func(h happening) bool { return h.entry.index == index && h.change.EqualVT(change) })
	if skipped < 0 {
		w.violate(ChangesOnce, "a consumer gets %v from entry %d, which it has had, or which never happened", change, index)
	}
	w.checkHad(s, sh, key, sh.had[key]+skipped)
	sh.had[key], sh.known[key], sh.changed = sh.had[key]+skipped+1, true, true
	w.reach([...]Mark{api.Change_WRITE: ChangeGiven, api.Change_FOLLOW_UP: FollowUpGiven, api.Change_EXPIRY: ExpiryGiven, api.Change_RECORD: ImportGiven}[change.Kind])
}

func countUpTo(happened []happening, index uint64) (count int) {
	for count < len(happened) && happened[count].entry.index <= index {
		count++
	}
	return count
}

// checkHad demands that a subscriber is owed none of a key's first changes.
func (w *world) checkHad(s *subscriber, sh *share, key string, count int) {
	happened, had := sh.ledger.happened[key], sh.had[key]
	switch {
	case sh.known[key]:
	case s.request.From != api.ChangesRequest_RECORDS:
		had = countUpTo(happened, sh.start)
	case recordAfter(happened[:count]) == nil, sh.ledger.hasLapsed(happened, count):
		return
	default:
		w.violate(ChangesOnce, "a consumer has not had the record %s", key)
	}
	if had < count {
		w.violate(ChangesOnce, "a consumer has missed %v", happened[had].change)
	}
}

// checkThrough demands that a subscriber is owed no change from before a time.
func (w *world) checkThrough(s *subscriber, through uint64) {
	for _, sh := range s.shares {
		if sh == nil || sh.start == math.MaxUint64 {
			continue
		}
		for _, key := range slices.Sorted(maps.Keys(sh.ledger.happened)) {
			happened := sh.ledger.happened[key]
			count, _ := slices.BinarySearchFunc(happened, through, func(h happening, time uint64) int { return cmp.Compare(h.change.Time, time) })
			// A record that has gone since may have been gone when its turn came.
			for s.request.From == api.ChangesRequest_RECORDS && !sh.known[key] && count < len(happened) && recordAfter(happened[:count]) != nil {
				count++
			}
			if strings.HasPrefix(key, s.request.Prefix) {
				w.checkHad(s, sh, key, count)
			}
		}
	}
}

// checkSubscribers demands that each can now get all that it is owed.
func (w *world) checkSubscribers() {
	for _, s := range w.subscribers {
		for asked, done := 0, false; !done; asked++ {
			if asked == 1000 {
				w.violate(Liveness, "a consumer of changes can't catch up")
			}
			if asked%100 == 99 {
				w.runFor(time.Second) // A follower may have to hear of a commit, if the owner's log is too short.
			}
			if m := pick(s.dice, w.machines...); m.member && m.servesChanges() {
				if page := w.askForChanges(s, m, 1<<20); page != nil {
					w.takePage(s, page)
					done = !page.More && len(page.Stuck) == 0
				}
			}
		}
		for _, sh := range s.shares {
			if sh != nil && sh.ledger != w.ledgers[sh.ledger.shard] {
				w.violate(LossesTold, "a consumer was not told that shard %d was founded anew", sh.ledger.shard)
			}
		}
		w.checkThrough(s, math.MaxUint64)
	}
}
