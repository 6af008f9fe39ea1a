package owner

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/digest"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/engine/once"
)

// ends is a home's account of the commits and releases that it has queued, and that are not acknowledged.
type ends struct {
	owner *Owner
	// lines has them by line, in order, and queued by the lock that each ends.
	lines  map[uint32][]queuedEnd
	queued map[lock.Name]bool
	// unfinished has the writes that any of the commits belong to.
	unfinished map[writeID]*unfinished
}

type writeID struct {
	client once.ClientKey
	seq    uint64
}

type queuedEnd struct {
	number uint64
	lock   lock.Name
	// write is nil for a release.
	write *unfinished
}

// unfinished is a write that is recorded as applied. Nobody may be told so until its commits are acknowledged.
type unfinished struct {
	id      writeID
	commits int
	since   time.Duration
	// decider is the task that decided the write, and answer is what that task gets. They are nil if it has gone.
	decider *task
	answer  []byte
	// others has the retries, cancels and look-ups that wait.
	others []*task
}

func newEnds(o *Owner) ends {
	return ends{owner: o, lines: map[uint32][]queuedEnd{}, queued: map[lock.Name]bool{}, unfinished: map[writeID]*unfinished{}}
}

// start takes the slots that a new owner has found. Any end in them may be unacknowledged, until a receipt or an answer says otherwise.
func (e *ends) start(found []followup.Found) {
	found = slices.DeleteFunc(slices.Clone(found), func(f followup.Found) bool { return f.End == nil })
	slices.SortFunc(found, func(a, b followup.Found) int { return cmp.Compare(a.Number, b.Number) })
	for _, f := range found {
		e.note(f.Target, f.Number, f.End)
	}
}

// note counts an end that is in the queue. It returns the write, if the end is a commit.
func (e *ends) note(line uint32, number uint64, end *api.QueuedFollowUp) (write *unfinished) {
	if end.Seq != 0 {
		id := writeID{digest.String(end.Client), end.Seq}
		if write = e.unfinished[id]; write == nil {
			write = &unfinished{id: id, since: e.owner.env.Now.Mono}
			e.unfinished[id] = write
		}
		write.commits++
	}
	name := lock.NameOf(end.Lock)
	e.lines[line], e.queued[name] = append(e.lines[line], queuedEnd{number, name, write}), true
	return write
}

// add puts an end into the open entry. It is never refused for room, since the number of locks bounds the number of ends.
func (e *ends) add(shard uint32, end *api.QueuedFollowUp) *unfinished {
	s, line := &e.owner.followUps.source, shard|followup.Ends
	e.owner.parts.announce()
	slots := s.queue.Slots()
	number := s.enqueue(line, api.AppendMessage(nil, end), 0, false)
	s.logSlotsAbove(slots)
	return e.note(line, number, end)
}

// commit queues an attempt's commits, in the entry that has its decision. The task gets the answer once they are acknowledged.
// The write's follow-ups have just been queued, under the numbers from firstThen on.
func (e *ends) commit(a *attempt, t *task, answer []byte, firstThen uint64) {
	var write *unfinished
	for _, p := range a.parts {
		end := p.prepare
		if len(end.Then) > 0 {
			end = end.CloneVT() // A copy of the prepare may still be on its way.
			end.FirstThen = firstThen
		}
		write = e.add(p.shard, end)
	}
	write.decider, write.answer = t, answer
	e.owner.tasks.setAside(t)
}

// release queues one for a lock, unless an end of that lock is already on its way.
func (e *ends) release(shard uint32, name lock.Name) {
	if !e.queued[name] {
		e.owner.inOneEntry(func() { e.add(shard, &api.QueuedFollowUp{Lock: name.Message()}) })
	}
}

// advance follows any word that a line's ends are done, and answers for the writes that are finished by that.
func (e *ends) advance(line uint32) {
	o := e.owner
	for len(e.lines[line]) > 0 && !o.followUps.source.queue.Holds(line, e.lines[line][0].number) {
		end := e.lines[line][0]
		if e.lines[line] = e.lines[line][1:]; len(e.lines[line]) == 0 {
			delete(e.lines, line)
		}
		delete(e.queued, end.lock)
		if write := end.write; write != nil {
			if write.commits--; write.commits == 0 {
				e.finish(write)
			}
		}
	}
}

func (e *ends) finish(write *unfinished) {
	o := e.owner
	delete(e.unfinished, write.id)
	if t := write.decider; t != nil && !t.answered() {
		o.respondEncoded(o.tasks.finish(t), write.answer)
	}
	for _, t := range write.others {
		o.resume(t)
	}
}

// tick sends away the tasks that wait for commits which are long overdue. Their clients then know that the wait may last.
func (e *ends) tick() {
	o := e.owner
	for _, line := range slices.Sorted(maps.Keys(e.lines)) {
		for _, end := range e.lines[line] {
			write := end.write
			if write == nil || !o.isOverdue(write.since) {
				continue
			}
			for _, t := range append(write.others, write.decider) {
				if t != nil {
					o.answer(t, lockedAnswer("the write is waiting for shard %d, which has one of its parts", followup.ShardOf(line)))
				}
			}
			write.decider, write.answer, write.others = nil, nil, nil
		}
	}
}

// awaitsCommits is for a task that has found its id's completion record. It reports whether the task must
// not be told of that record yet. The task is then answered, or is taken up again when the write is finished.
func (o *Owner) awaitsCommits(t *task) bool {
	if o.parts == nil || t.answered() {
		return false
	}
	if !o.awaitFollowUps(t) {
		return true
	}
	write := o.parts.ends.unfinished[writeID{t.call.Brief().ClientID, t.call.Brief().Seq}]
	if write != nil && o.setAside(t, len(write.others)) {
		write.others = append(slices.DeleteFunc(write.others, (*task).answered), t)
	}
	return write != nil
}
