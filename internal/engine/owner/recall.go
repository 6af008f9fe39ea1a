package owner

import (
	"bytes"

	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// recall tells what the client has recorded since a seq, from memory, or from the task's read of the store.
// If neither can, it makes the task wait and returns false.
//
// A record or a supersession comes only from the store or an applied entry, and so from
// committed state. What memory knows of pending entries only ever shows that an id is new.
func (o *Owner) recall(t *task, since uint64) (found state.Found, known bool) {
	brief := t.call.Brief()
	if t.found != nil && (t.found.Record != nil || t.found.Latest > brief.Seq) {
		return *t.found, true
	}
	latest, inMemory := o.recent.Latest(brief.ClientID)
	switch {
	case inMemory && latest.Seq < brief.Seq:
		return state.Found{Latest: latest.Seq}, true
	case inMemory && latest.Entry > o.pending.applied:
		// The entry that settles this id is pending. It is in the store once applied.
		pending := o.pending.numbered(latest.Entry)
		pending.retries = append(pending.retries, t)
	case inMemory:
		if record := o.env.Records.Find(latest.Place, brief.Seq); record != nil {
			return state.Found{Record: record}, true
		}
		o.find(t)
	case o.recent.Covers(since):
		return state.Found{}, true
	case t.found != nil && t.foundSweeps == o.recent.Sweeps():
		// Had the client gained a record since that read, it would be in memory.
		return *t.found, true
	default:
		o.find(t)
	}
	return state.Found{}, false
}

// decideRetries takes up the tasks that waited for an entry. It has the records of most,
// so a write that was late, and therefore sent again, costs no search of the disk.
func (o *Owner) decideRetries(e *batch) {
	if len(e.retries) == 0 {
		return
	}
	type id struct {
		client string
		seq    uint64
	}
	records := make(map[id]entry.Completion)
	var write entry.Write
	for r := entry.Read(e.data); r.Next(&write); {
		if write.Completes() {
			records[id{string(write.Client), write.Seq}] = write.Completion
		}
	}
	for _, t := range e.retries {
		if t.answered() {
			continue
		}
		brief := t.call.Brief()
		if record, ok := records[id{string(brief.Client()), brief.Seq}]; ok {
			record.Answer = bytes.Clone(record.Answer)
			t.found = &state.Found{Record: &record}
			o.decide(t)
		} else {
			o.find(t)
		}
	}
}

// find asks the store about the task's client, and then decides again.
func (o *Owner) find(t *task) {
	if t.answered() {
		return
	}
	sweeps := o.recent.Sweeps()
	o.query(t.query(o.applied.Times), func(found state.Found) {
		t.found, t.foundSweeps = &found, sweeps
		o.decide(t)
	})
}

func (o *Owner) query(query state.Query, done func(state.Found)) {
	o.env.Stats.Finds++
	var found state.Found
	read := func(store state.Reader) (err error) {
		found, err = store.Find(o.shard, query)
		return err
	}
	o.load(read, func() { done(found) })
}
