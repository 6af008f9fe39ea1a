package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
)

// ledger is the truth about one shard: its entries, as the first replica to
// apply each one applied it. It works out every result for itself, from the
// clients' requests, and shares no code with the owner for that.
type ledger struct {
	shard   uint32
	entries map[uint64]*loggedEntry
	last    *loggedEntry
	// A later generation starts with inherited entries. It is recovered if it is not from a backup.
	generation uint64
	inherited  []*loggedEntry
	recovered  bool
	foundedAt  uint64
	// closedFrom is when it was recovered, and closedUntil when the machines that were given up must have stopped.
	closedFrom, closedUntil time.Duration
	// Entries after beforeFork are not in a copy of the cluster.
	beforeFork uint64
	closure    closure
	// hadDeadlines is set once a record has been given one.
	hadDeadlines bool
	// groups has each membership that the shard has had, oldest first.
	groups []era
	// settled is the latest of them that an owner has called settled.
	settled int
	// disks has the disk that each replica was made for.
	disks map[membership.ReplicaID]cluster.DiskID
	// leaders has who led each term.
	leaders map[uint64]leader

	// written counts the completion records and erasures. The first shown of them are known to clients.
	written, shown int
	// skipShown is what the shard had skipped by the last of those writes.
	skipShown uint64
	records   map[string]*model
	// latest is the highest recorded seq of each client.
	latest map[string]uint64
	// ids are those of all recorded writes.
	ids []writeID

	// spell is the present one. Least is the odometer's lowest reading for its moment, firstApplied is when the shard's first entry was, and ownerChanged when a node last took it over, or logged in a new term.
	spell                      steadySpell
	least                      reading
	firstApplied, ownerChanged time.Duration

	books books
	feeds map[string]*feed
	// happened has each key's changes.
	happened map[string][]happening
}

// leader is a replica in one run of its node. Even the same replica may not lead a term again after a restart.
type leader struct {
	replica membership.ReplicaID
	process *process
}

// era is a membership, and the first entry by which it was seen to be applied.
type era struct {
	from  uint64
	group membership.Group
}

type loggedEntry struct {
	index, term uint64
	data        []byte
	times       entry.Times
	// applied is the true time at which it first was.
	applied time.Duration
	// deciders are the groups under which the entry may have committed.
	deciders []membership.Group
	// onMajority is set once it has been found on the disks of a majority of one of them.
	onMajority bool
}

// recorded is a completion record.
type recorded struct {
	entry *loggedEntry
	// position counts the shard's records from 1.
	position int
	answer   *api.Answer
	// lost is set if a recovery has kept its effect, and clients must be told LOST in place of the answer.
	lost bool
}

// model is a record, with one event for each write that it has had.
type model struct {
	events []change
	// began and ended are the positions of the erasures before and after it, or 0.
	began, ended int
	// earlier is the record that the key had before.
	earlier *model
}

type change struct {
	write *write
	// state is the record's after the write, if moved says that it has one.
	state string
	moved bool
	deadline
}

func newLedger(shard uint32, founders membership.Group) *ledger {
	l := &ledger{
		shard:   shard,
		entries: make(map[uint64]*loggedEntry),
		last:    &loggedEntry{},
		disks:   make(map[membership.ReplicaID]cluster.DiskID),
		leaders: make(map[uint64]leader),
		records: make(map[string]*model),
		latest:  make(map[string]uint64),
		feeds:   make(map[string]*feed),
		books:   newBooks(),
	}
	l.regroup(0, founders)
	return l
}

func (l *ledger) regroup(from uint64, group membership.Group) {
	l.groups = append(l.groups, era{from: from, group: group})
	for _, m := range group.Members {
		if l.disks[m.ID] == 0 {
			l.disks[m.ID] = m.Disk
		}
	}
}

// sameMembers leaves disks to checkDisks.
func sameMembers(a, b *membership.Group) bool {
	return slices.EqualFunc(a.Members, b.Members, func(a, b membership.Member) bool { return a.ID == b.ID && a.Role == b.Role })
}

func (w *world) ledgerOf(key string) *ledger { return w.ledgers[api.ShardOf(key, w.shape.shards)] }

func (l *ledger) group() *membership.Group { return &l.groups[len(l.groups)-1].group }

func (l *ledger) record(key string) *model {
	if l.records[key] == nil {
		l.records[key] = &model{}
	}
	return l.records[key]
}

// applied takes an entry that a replica is putting into its store.
func (w *world) applied(m *machine, replica *shard.Summary, data []byte) {
	l, id := w.ledgers[replica.Shard], replica.Applied
	if l.disowns(replica.Replica) {
		return
	}
	if m.disk.foreign[l.shard] {
		w.checkForeign(m, replica, data)
		return
	}
	if id.Index <= l.last.index {
		if known := l.entries[id.Index]; known == nil || known.term != id.Term || !bytes.Equal(known.data, data) {
			w.violate(SameEntries, "%v applies another entry %d of shard %d than was applied before", m, id.Index, l.shard)
		}
		return
	}
	w.noteGroup(m, replica)
	e := &loggedEntry{index: id.Index, term: id.Term, data: slices.Clone(data), times: entry.Read(data).Times, applied: w.now}
	// Raft counts votes by the last change that it has applied, which may be one behind the entry's place.
	for _, era := range l.groups[max(0, len(l.groups)-2):] {
		e.deciders = append(e.deciders, era.group)
	}
	w.checkTimes(l, e, w.madeAfter(data))
	l.entries[e.index], l.last = e, e
	w.recordEntry(l, e)
}

func (w *world) recordEntry(l *ledger, e *loggedEntry) {
	var logged entry.Write
	for reader := entry.Read(e.data); reader.Next(&logged); {
		switch {
		case logged.IsNote():
			// Reads show whether those of histories' ends are right, and checkNoted seeks those of follow-ups.
		case entry.IsPrivate(logged.Key):
			w.recordPrivate(l, e, &logged)
		case isImported(logged.Key):
			w.recordImported(l, e, &logged)
		case len(logged.Client) == 0 && isFeed(string(logged.Key)):
			w.recordOnFeed(l, e, &logged)
		case len(logged.Client) == 0:
			w.recordErasure(l, e, string(logged.Key))
		case len(logged.Answer) == 0:
			w.recordFollowUp(l, e, &logged)
		default:
			w.recordWrite(l, e, &logged)
		}
	}
	w.checkAllQueued(l)
	w.checkEmptiedErased(l)
}

// loggedAnswer leaves out the digest of the key, which no client may get.
func loggedAnswer(logged *entry.Write) *api.Answer {
	answer := &api.Answer{}
	must(answer.UnmarshalVT(logged.Answer))
	answer.ProtoReflect().SetUnknown(nil)
	return answer
}

func (w *world) recordWrite(l *ledger, e *loggedEntry, logged *entry.Write) {
	wr := w.writes[writeID{client: string(logged.Client), seq: logged.Seq}]
	if wr == nil {
		w.violate(SameEntries, "entry %d of shard %d has a write that only a copy of the cluster was sent", e.index, l.shard)
	}
	answer := loggedAnswer(logged)
	if w.log != nil {
		w.logf("shard %d entry %d records %v: %v", l.shard, e.index, wr, answer)
	}
	lost := answer.Cause == api.Cause_LOST && e.index == 0 && wr.inDoubt != nil
	if lost {
		answer = wr.inDoubt
	}
	w.checkOnce(wr, answer)
	w.checkLineage(l, e, wr)
	w.checkOrder(l, e, wr, answer)

	l.written++
	l.latest[wr.request.Client] = wr.request.Seq
	l.ids = append(l.ids, idOf(wr.request))
	wr.recorded = &recorded{entry: e, position: l.written, answer: answer, lost: lost}
	if answer.Cause == api.Cause_CANCELLED && wr.cancelled && len(logged.Key) == 0 {
		return
	}
	if w.checkStrict(e, wr, answer) && len(logged.Key) == 0 {
		return
	}
	if answer.FailedPart != nil && len(logged.Key) == 0 {
		w.checkFailedPart(e, wr, answer)
		return
	}
	expected, hasEffect := w.evaluate(l, wr, e)
	// Only format 9 tells which operation failed, and in an upgrade the owner may not have heard yet that this is in use.
	if w.shape.format == baseFormat && !w.layout().Formats.Uses(cluster.Format9) || w.shape.format != newestFormat && answer.FailedOp == nil {
		expected.FailedOp, expected.Current = nil, nil
	}
	if !agree(answer, expected) || answer.Cause != expected.Cause || (len(logged.Key) > 0) != hasEffect {
		w.violate(RightResults, "%v is recorded as %v, and should be %v", wr, answer, expected)
	}
	if answer.Outcome == api.Outcome_APPLIED {
		w.checkLoggedInTurn(wr, e)
		w.oweFollowUps(l, wr)
		w.oweParts(l, e, wr)
	}
}

// evaluate applies a write or a follow-up to the ledger, and returns what it should have been answered.
func (w *world) evaluate(l *ledger, wr *write, e *loggedEntry) (answer *api.Answer, hasEffect bool) {
	if d := w.deadline(wr.request.Key); !wr.isPart {
		w.checkUnlocked(l, wr.request.Key, wr)
		w.checkNotEnded(wr, d, e)
	} else if d.due != 0 && d.due <= e.times.Odometer() {
		w.reach(PartPastDeadline) // Its vote was in time, and the erasure must wait.
	}
	if isFeed(wr.request.Key) {
		answer, hasEffect = w.evaluateOnFeed(wr, e)
	} else {
		answer = l.record(wr.request.Key).evaluate(wr, e)
		hasEffect = answer.Outcome == api.Outcome_APPLIED
	}
	l.noteApplied(e, wr, answer)
	if answer.Outcome == api.Outcome_APPLIED && setsDeadline(wr.request.Ops) {
		w.noteRest(l, e, wr.reached)
	}
	return answer, hasEffect
}

func (w *world) checkOnce(wr *write, answer *api.Answer) {
	switch {
	case wr.recorded != nil:
		w.violate(AtMostOnce, "%v is decided again, after entry %d", wr, wr.recorded.entry.index)
	case wr.undone:
		w.violate(TrueRefusals, "%v is decided again, after a disaster undid it", wr)
	case wr.expired:
		w.violate(TrueRefusals, "%v is decided after it was called expired", wr)
	case wr.final != nil && answer.Outcome == api.Outcome_APPLIED:
		w.violate(TrueRefusals, "%v applies after it was answered with %v", wr, wr.final)
	}
}

// checkOrder allows a write to pass its predecessor only if that has expired. A cancel need not wait.
func (w *world) checkOrder(l *ledger, e *loggedEntry, wr *write, answer *api.Answer) {
	latest, after := l.latest[wr.request.Client], wr.request.After
	switch {
	case latest > wr.request.Seq:
		w.violate(IssueOrder, "%v is decided after a later write of its client", wr)
	case latest < after && after >= max(e.times.Horizon, e.times.Fence) && answer.Cause != api.Cause_CANCELLED:
		w.violate(IssueOrder, "%v is decided before the write that it follows", wr)
	}
}

// evaluate applies a write that draft made, unless its condition fails.
func (m *model) evaluate(wr *write, e *loggedEntry) *api.Answer {
	next := change{write: wr}
	if n := len(m.events); n > 0 {
		next = m.events[n-1]
		next.write = wr
	}
	count := len(m.events) + 1
	results := []*api.Result{
		{Result: &api.Result_Position{Position: uint64(count)}},
		{Result: &api.Result_Total{Total: int64(count)}},
	}
	before := next.state
	for i, op := range wr.request.Ops {
		add, move := op.GetAdd(), op.GetMove()
		if add != nil && add.Max != nil && int64(count) > *add.Max {
			return failedAt(i, &api.Result{Result: &api.Result_Total{Total: int64(count - 1)}})
		}
		if move != nil && move.From != next.state {
			return failedAt(i, &api.Result{Result: &api.Result_State{State: before}})
		}
		if move != nil {
			next.state, next.moved = move.To, next.moved || move.To != ""
			results = append(results, &api.Result{Result: &api.Result_State{State: move.To}})
		}
		if expire := op.GetExpire(); expire != nil {
			var result *api.Result
			next.deadline, result = setDeadline(expire, wr, e)
			results = append(results, result)
		}
	}
	m.events = append(m.events, next)
	return &api.Answer{Outcome: api.Outcome_APPLIED, Results: results}
}

func failedAt(op int, current *api.Result) *api.Answer {
	return &api.Answer{Outcome: api.Outcome_NOT_APPLIED, Cause: api.Cause_CONDITION_FAILED, FailedOp: new(uint32(op)), Current: current}
}

// after returns the record as it was after count writes, of which it must have had at least one.
func (m *model) after(count int) *api.Record {
	record := &api.Record{
		Counters:  map[string]int64{counterField: int64(count)},
		Histories: map[string]uint64{historyField: uint64(count)},
		ExpiresAt: m.events[count-1].due,
	}
	if last := m.events[count-1]; last.moved {
		record.States = map[string]string{stateField: last.state}
	}
	return record
}

func (m *model) event(position uint64) *api.Event {
	wr := m.events[position-1].write
	return &api.Event{Position: position, Event: wr.request.Ops[0].GetAppend().Event, Client: wr.request.Client, Seq: wr.request.Seq}
}

func agree(a, b *api.Answer) bool {
	return a.Outcome == b.Outcome && slices.EqualFunc(a.Results, b.Results, (*api.Result).EqualVT) && sameFailure(a, b)
}

// sameFailure allows another cause, as a disaster may lose a refusal. The id is then shut out.
func sameFailure(a, b *api.Answer) bool {
	return a.Cause != b.Cause || (a.FailedOp == nil) == (b.FailedOp == nil) && a.GetFailedOp() == b.GetFailedOp() && a.Current.EqualVT(b.Current)
}

func describe(g *membership.Group) string {
	var members []string
	for _, m := range g.Members {
		members = append(members, fmt.Sprintf("%v:d%d%s", m.ID, m.Disk, [...]string{"(learner)", "", "(in)", "(out)"}[m.Role]))
	}
	return fmt.Sprint(members)
}
