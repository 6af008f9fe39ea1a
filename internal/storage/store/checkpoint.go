package store

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// BeginCheckpoint implements state.Store.
func (s *Store) BeginCheckpoint(c state.Checkpoint) func() error {
	s.mu.Lock()
	frozen := s.active.Swap(s.active.Load().successor())
	s.frozen = frozen
	s.taped.Add(frozen.size.Load())
	s.mu.Unlock()

	summaries := make(map[uint32]state.Summary, len(c.Summaries))
	for _, summary := range c.Summaries {
		summary.Data = slices.Clone(summary.Data)
		summaries[summary.Shard] = summary
	}
	return func() error {
		if s.failure.check() == nil {
			s.failure.report(s.checkpoint(frozen, c, summaries))
		}
		return s.failure.check()
	}
}

// startBeside returns a function that waits for the end of c.Beside.
func (s *Store) startBeside(c state.Checkpoint, plan schedule) (await func() error) {
	if c.Beside == nil || c.Borrow != nil || s.simulation != nil {
		return c.RunBeside
	}
	await = sync.OnceValue(func() error { return c.Beside(plan.follower()) })
	go await()
	return await
}

func (s *Store) checkpoint(frozen *tape, c state.Checkpoint, summaries map[uint32]state.Summary) error {
	plan := s.newSchedule(frozen, c.Room)
	awaitBeside := s.startBeside(c, plan)
	if c.Formats.Uses(cluster.Format9) {
		s.inFormat9.Store(true)
	}
	shards, b := frozen.shards(), s.newBatch()
	if c.Formats.Uses(cluster.Format9) {
		b.origin, b.parts.file = s.lastNumber.Add(1), true
		if b.rows.events.headsCarry = true; s.simulation == nil {
			b.rows.heads.options.Rest, b.records.options.Rest = plan.restIfEarly, plan.restIfEarly
		}
		b.rows.events.joinPointersInto(b.view.files)
		if b.file = s.newRunWriter(b.origin, b.origin, 0); c.Borrow != nil {
			b.lender = s.newLender(b.file, c.Borrow)
		}
	}
	tenancies := s.tenancies(b.view, shards, summaries)
	slices.SortFunc(shards, func(a, b uint32) int { return cmp.Compare(tenancies[a].slot, tenancies[b].slot) })
	b.addTape(&tapeWork{frozen, tenancies, plan}, shards)
	added, err := b.end()
	if err := cmp.Or(err, awaitBeside(), s.interleave()); err != nil {
		return err
	}
	maps.DeleteFunc(tenancies, func(shard uint32, t tenancy) bool { return t == b.view.shards[shard] })
	err = s.exclusively(func() error {
		e := &edit{added: s.asNewest(added), shards: tenancies, replayFrom: &c.ReplayFrom, dropBuffers: func() { s.frozen = newTape() }}
		if b.erases {
			e.marked = s.taintEventFiles()
		}
		return s.confirm(e)
	})
	if err != nil {
		return err
	}
	s.agendas.follow(frozen)
	frozen.release()
	return nil
}

// tenancies returns those that a checkpoint leaves its shards with. It gives a slot to each that has none.
func (s *Store) tenancies(v *view, written []uint32, summaries map[uint32]state.Summary) map[uint32]tenancy {
	// Shards are written in the order of their slots. If that goes track by track, few pages of memory are in use at a time.
	all := slices.AppendSeq(slices.Clone(written), maps.Keys(summaries))
	slices.SortFunc(all, func(a, b uint32) int { return cmp.Or(cmp.Compare(a%tracks, b%tracks), cmp.Compare(a, b)) })
	all = slices.Compact(all)
	tenancies := make(map[uint32]tenancy, len(all))
	for _, shard := range all {
		t, ok := v.shards[shard]
		if !ok {
			t.slot = s.slots.allocate()
		}
		if summary, ok := summaries[shard]; ok {
			t = t.with(summary)
		}
		tenancies[shard] = t
	}
	return tenancies
}

// tapeWork is what all batches of a checkpoint have to do.
type tapeWork struct {
	frozen    *tape
	tenancies map[uint32]tenancy
	plan      schedule
}

func (b *batch) addTape(work *tapeWork, shards []uint32) {
	pause := work.plan.follower()
	b.pause = func(done int) { pause(float64(done) / work.plan.size) }
	var chunks, upcoming []chunk
	for i, shard := range shards {
		if b.shareIfBehind(work, shards[i:]); i == 0 {
			upcoming = work.frozen.backlog(shard).appendChunks(nil)
		}
		chunks, upcoming = upcoming, chunks[:0]
		if i+1 < len(shards) {
			upcoming = work.frozen.backlog(shards[i+1]).appendChunks(upcoming)
		}
		slot := work.tenancies[shard].slot
		if b.upcoming = upcoming; b.file != nil && b.parts.rows {
			b.inherited.beginSlot(work.frozen.notes.take(slot))
		}
		b.add(slot, chunks)
		b.ownLender().lend(shard)
		// The next processor would not have the texts that the borrower reads.
		b.mayPause()
	}
}

// Replace implements state.Store. The slots that it leaves are tidied away later.
func (s *Store) Replace(replacements []state.Replacement) error {
	return s.exclusively(func() error { return s.replace(replacements) })
}

func (s *Store) replace(replacements []state.Replacement) error {
	tenancies := map[uint32]tenancy{}
	for _, replacement := range replacements {
		shard := replacement.Summary.Shard
		if old, ok := s.view.shards[shard]; ok {
			s.slots.leave(old.slot)
		}
		var t tenancy
		if replacement.Data == nil {
			t.slot = s.slots.allocate()
		} else {
			t.slot = replacement.Data.(*staged).slot
			if err := s.slots.claim(t.slot); err != nil {
				return err
			}
		}
		tenancies[shard] = t.with(replacement.Summary)
	}
	err := s.confirm(&edit{shards: tenancies, dropBuffers: func() {
		for shard := range tenancies {
			s.active.Load().drop(shard)
			s.agendas.drop(shard)
		}
	}})
	if err != nil {
		return err
	}
	return s.forgetSalvaged()
}
