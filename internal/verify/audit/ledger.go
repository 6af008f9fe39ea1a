package audit

import (
	"fmt"
	"strconv"

	"github.com/parcelwise/waybill/api"
)

// ledger is all that a trace says about one key.
type ledger struct {
	key    string
	writes []*write
	byID   map[id]*write
	// reads are answered reads of the record, and pages those of a history.
	reads, pages []*exchange
	// followUps are other keys' writes, as dealFollowUps has turned them round.
	followUps []*exchange
	fields    []*field
	byName    map[fieldName]*field
	// lastSeen is when the last exchange ended, and expired says that a read found the record gone after its deadline.
	lastSeen micros
	expired  bool
}

type kind int

const (
	counter kind = iota + 1
	state
	history
)

type fieldName struct {
	kind kind
	name string
}

// value is a counter's total, a history's length or a state.
type value struct {
	number int64
	state  string
}

// field is the part of a ledger that concerns one field.
type field struct {
	fieldName
	key string
	// Only the steps of applied writes know the values before and after them.
	steps, open, refused []step
	sightings            []sighting
}

// step is what one write does to one field.
type step struct {
	*write
	change        int64
	before, after value
}

// sighting is a read that showed a field's value.
type sighting struct {
	*exchange
	value value
}

func (f *field) String() string { return fmt.Sprintf("%s of %s", f.name, f.key) }

func (f *field) show(v value) string {
	if f.kind == state {
		return strconv.Quote(v.state)
	}
	return strconv.FormatInt(v.number, 10)
}

// newLedger takes a key's exchanges in the order received.
func newLedger(key string, exchanges []*exchange) *ledger {
	l := &ledger{key: key, byID: map[id]*write{}, byName: map[fieldName]*field{}}
	for _, x := range exchanges {
		l.lastSeen = at(x.Received)
		if isFollowUp(x) {
			l.followUps = append(l.followUps, x)
			continue
		}
		if id, ok := idOf(x.Request); ok {
			w := l.byID[id]
			if w == nil {
				w = &write{id: id}
				l.byID[id], l.writes = w, append(l.writes, w)
			}
			w.exchanges = append(w.exchanges, x)
			continue
		}
		absent := x.Response.GetNotFound() != nil
		if x.Request.GetRecord() != nil && (absent || x.Response.GetRecord() != nil) {
			l.reads = append(l.reads, x)
		} else if x.Request.GetHistory() != nil && (absent || x.Response.GetHistory() != nil || wasTrimmed(x)) {
			l.pages = append(l.pages, x)
		}
	}
	return l
}

func (a *auditor) checkLedger(l *ledger) {
	a.counts.Keys++
	checkable := true
	for _, w := range l.writes {
		a.settle(w)
		if w.homeKey() == "" {
			a.checkWindow(w)
		}
		checkable = checkable && (w.fate == refused || !w.ambiguous)
	}
	checkable = checkable && a.allowExpiry(l)
	switch {
	case len(l.followUps) > 0 && len(l.writes) > 0:
		a.counts.Mixed++
	case len(l.followUps) > 0:
		a.checkFollowUps(l)
	case checkable && l.isEdited():
		a.checkEdited(l)
	case checkable:
		a.checkEffects(l)
	}
	for _, w := range l.writes {
		a.closeAccount(l, w)
	}
}

func (a *auditor) checkEffects(l *ledger) {
	for _, w := range l.writes {
		a.addSteps(l, w)
	}
	l.addSightings()
	exact := true
	for _, f := range l.fields {
		if c, ok := a.chainOf(f); ok {
			a.checkChain(c)
		} else {
			exact = false
		}
		exact = exact && len(f.open) == 0
	}
	a.checkPages(l)
	a.checkAtomic(l)
	if !exact || a.sampled(l.key) {
		a.checkLinearizable(l)
	}
	a.countFreshReads(l)
}

// closeAccount counts the cases that w made, and passes it on to the third pass.
func (a *auditor) closeAccount(l *ledger, w *write) {
	if w.sent == never {
		return // Only cancels and look-ups named it.
	}
	if w.fate == applied {
		a.spillMoment(l.key, w)
	}
	if w.homeKey() != "" {
		return // A part is counted with its write.
	}
	a.counts.Writes++
	vouched := w.readBack > w.settled
	switch w.fate {
	case open:
		a.counts.Open++
	case refused:
		a.counts.Refused++
		if vouched {
			a.tested(NeverApplied, w.sent, w.readBack)
		}
	case applied:
		a.counts.Applied++
		a.spillForOrder(l.key, w)
		if !vouched && l.expired {
			a.counts.Expired++
			return
		}
		if !vouched {
			a.counts.Unread++
			return
		}
		a.tested(Saved, w.settled, w.readBack)
		if w.copies > 1 {
			a.tested(Once, w.sent, at(w.exchanges[len(w.exchanges)-1].Received))
		}
	}
}

func (l *ledger) field(kind kind, name string) *field {
	f := l.byName[fieldName{kind, name}]
	if f == nil {
		f = &field{fieldName: fieldName{kind, name}, key: l.key}
		l.byName[f.fieldName], l.fields = f, append(l.fields, f)
	}
	return f
}

// addSteps gives each field that w touches one step, however many operations name it.
func (a *auditor) addSteps(l *ledger, w *write) {
	for i, op := range w.ops() {
		var result *api.Result
		if w.results != nil {
			result = w.results[i]
		}
		name, s := stepOf(op, result)
		s.write = w
		f := l.field(name.kind, name.name)
		list := &f.open
		if w.results != nil {
			list = &f.steps
		} else if w.fate == refused {
			list = &f.refused
		}
		if len(*list) == 0 || (*list)[len(*list)-1].write != w {
			*list = append(*list, s)
			continue
		}
		last := &(*list)[len(*list)-1]
		if w.results != nil && last.after != s.before {
			a.broke(Atomic, shown(w.content, w.answer), "%v changed between two operations of %v", f, w)
		}
		last.change, last.after = last.change+s.change, s.after
	}
}

func stepOf(op *api.Op, result *api.Result) (fieldName, step) {
	if add := op.GetAdd(); add != nil {
		total := result.GetTotal()
		return fieldName{counter, add.Field}, step{change: add.Amount, before: value{number: total - add.Amount}, after: value{number: total}}
	}
	if move := op.GetMove(); move != nil {
		return fieldName{state, move.Field}, step{before: value{state: move.From}, after: value{state: move.To}}
	}
	position := int64(result.GetPosition())
	return fieldName{history, op.GetAppend().GetField()}, step{change: 1, before: value{number: position - 1}, after: value{number: position}}
}

func (l *ledger) addSightings() {
	for _, x := range l.reads {
		record := x.Response.GetRecord()
		for name := range record.GetCounters() {
			l.field(counter, name)
		}
		for name := range record.GetStates() {
			l.field(state, name)
		}
		for name := range record.GetHistories() {
			l.field(history, name)
		}
	}
	for _, x := range l.pages {
		if length, ok := lengthShown(x); ok {
			f := l.field(history, x.Request.GetHistory().Field)
			f.sightings = append(f.sightings, sighting{x, value{number: length}})
		}
	}
	for _, f := range l.fields {
		for _, x := range l.reads {
			f.sightings = append(f.sightings, sighting{x, f.in(x.Response.GetRecord())})
		}
	}
}

// in returns the field's value in a record, where a missing field is zero.
func (f fieldName) in(record *api.Record) value {
	switch f.kind {
	case counter:
		return value{number: record.GetCounters()[f.name]}
	case state:
		return value{state: record.GetStates()[f.name]}
	}
	return value{number: int64(record.GetHistories()[f.name])}
}

// vouch notes that a read sent at the given time agrees with the fate of f's writes.
func (f *field) vouch(sent micros) {
	for _, steps := range [][]step{f.steps, f.refused} {
		for _, s := range steps {
			s.readBack = max(s.readBack, sent)
		}
	}
}

func (a *auditor) countFreshReads(l *ledger) {
	first := never
	for _, w := range l.writes {
		if w.fate == applied && w.readBack > 0 {
			first = min(first, w.settled)
		}
	}
	for _, reads := range [][]*exchange{l.reads, l.pages} {
		for _, x := range reads {
			if at(x.Sent) > first {
				a.tested(freshness(x), at(x.Sent), at(x.Received))
			}
		}
	}
}
