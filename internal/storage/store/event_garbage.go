package store

import (
	"math"
	"slices"

	"github.com/parcelwise/waybill/internal/storage/table"
)

// The garbage in event files is collected by mark and sweep. An event is live if the tree has a pointer to it that no
// cut hides. So there are no counts of references that could go wrong, and no wait for the cuts to reach the bottom.
//
//  1. A checkpoint that erases or trims anything taints all event files, as it does not know which have the events.
//  2. A marking walks the tree, and counts and weighs each file's live events (event_sample.go). It reads no event file.
//     A file that has no others is clean again. Between markings, the samples alone estimate the garbage.
//  3. A sweep copies the live events of files that have dead ones, or patches those files (event_patch.go).
//     It waits until a file's taint is overdue, or the room is worth having.
//     By then most files that have begun to expire have nothing left to copy.

// mostGarbage is the share of all events that may be dead before files are swept for their room alone. Half as many
// may have died since the last marking. At a peak of writes the disk's time is worth more than its room, if it has that.
// More files then die whole.
func (v *survey) mostGarbage() float64 {
	const usually, atPeak = 1.0 / 8, 1.0 / 2
	if !v.atPeak {
		return usually
	}
	return min(max(float64(v.spareRoom)/float64(totalSize(v.files)), usually), atPeak)
}

// marking says when the next marking is due. Store.writing guards it.
type marking struct {
	// taintedAt is the first taint that no marking has seen, or 0.
	taintedAt uint64
	// hidden is about how many bytes of events have come under cuts since the last marking began.
	// Of those, estimated are in the files' shares of garbage already.
	hidden, estimated float64
	// begun is set once a marking has. Until then the samples lack what was hidden before the store was opened.
	begun bool
}

// liveEvents is what a marking has found of one event file.
type liveEvents struct {
	count   int
	samples table.Samples
}

func (c *chore) marks() bool { return len(c.inputs) == 0 }

// taintEventFiles notes that any event file may have just gained dead events. It returns those that a commit must
// describe again. The caller holds s.writing.
func (s *Store) taintEventFiles() (changed []*segment) {
	s.taintMeanwhile()
	for _, file := range s.view.files {
		if file.taintedAt == 0 {
			file.taintedAt, changed = s.now(), append(changed, file)
		}
	}
	return changed
}

// taintMeanwhile keeps the markings and sweeps that are running from taking their results for clean.
func (s *Store) taintMeanwhile() {
	now := s.now()
	s.marking.taintedAt = earlier(s.marking.taintedAt, now)
	for _, c := range s.running {
		c.taintedMeanwhile = earlier(c.taintedMeanwhile, now)
	}
}

// planEventGarbage adds a marking and a sweep, if they are due.
func (s *Store) planEventGarbage(v *survey, all []*segment, purge deadline) {
	if v.planWriteBacks(); firstTainted(v.sweepable) == 0 {
		return
	}
	treeWeight := totalWeight(those(all, (*segment).inTree))
	mustMark := s.estimateGarbage(v, treeWeight) || s.isTimeToMark(treeWeight, purge)
	enough := v.worthSweeping()
	var due []*segment
	for _, file := range v.sweepable {
		switch overdue := purge.overdue(file.taintedAt); {
		case file.taken() || file.patch != nil:
		case file.dead == 0:
			mustMark = mustMark || overdue || file.vacated >= enoughVacated && s.marking.taintedAt != 0
		case overdue || file.deadShare >= enough || file.vacated >= enoughVacated:
			due = append(due, file)
		}
	}
	v.addSweep(due)
	if mustMark {
		v.chores = append(v.chores, &chore{span: hull(v.files), level: eventsLevel, survey: v})
	}
}

// worthSweeping returns how much of a file must be dead for its room to be worth a sweep. While there is little
// garbage, it is cheaper to wait for a file to expire altogether. At a peak even such files wait, to share one walk
// of the tree. With more garbage the emptiest files go first.
func (v *survey) worthSweeping() float64 {
	most, garbage, emptiest := v.mostGarbage(), 0.0, 0.0
	for _, file := range v.sweepable {
		garbage, emptiest = garbage+file.deadShare*float64(file.size), max(emptiest, file.deadShare)
	}
	switch {
	case garbage >= most*float64(totalSize(v.sweepable)):
		return max(most, 0.75*emptiest)
	case v.atPeak:
		return math.Inf(1)
	}
	return 1
}

// weighGarbage sets deadShare. The count of dead events is exact if all are of one size, so it stands as far as the samples allow.
func (s *segment) weighGarbage() {
	const samplingError = 0.1
	if s.deadShare = float64(s.dead) / float64(s.items); s.dead > 0 {
		sampled := s.shareIn(s.hidden)
		s.deadShare = min(max(s.deadShare, sampled-samplingError), sampled+samplingError)
	}
}

func (s *segment) liveSize() float64 { return (1 - s.deadShare) * float64(s.size) }

// estimateGarbage takes the files' shares of garbage from their samples, each time that enough events have died to be worth
// a sweep's walk of the tree. The samples miss the cuts that came before their file was committed, so now and then it asks for a marking.
func (s *Store) estimateGarbage(v *survey, treeWeight int) (mustMark bool) {
	const estimatesPerMarking = 4
	m, much := &s.marking, v.mostGarbage()/2*float64(max(totalSize(v.files), treeWeight))
	if m.hidden-m.estimated <= much {
		return false
	}
	if !m.begun || m.hidden > estimatesPerMarking*much {
		return m.taintedAt != 0
	}
	m.estimated = m.hidden
	for _, file := range v.files {
		if share := file.shareIn(file.hidden); share > file.deadShare {
			file.deadShare, file.dead = share, max(file.dead, int(math.Ceil(share*float64(file.items))))
		}
	}
	return false
}

// isTimeToMark has the store mark now and then, however few events have died. That clears the taint of the files that
// have no garbage, so that their time begins when they get some.
func (s *Store) isTimeToMark(treeWeight int, purge deadline) bool {
	early := deadline{now: purge.now, grace: purge.grace / 4}
	if s.simulation == nil {
		early.grace = min(early.grace, timeFor(treeWeight, 2*s.tempo.earlyPurge(s.tight.Load())))
	}
	return early.overdue(s.marking.taintedAt)
}

// addSweep takes as many of the files as one chore should. It takes neighbours in key, which share a walk of the tree.
// A file without live events is not even read, so those count only by their weight.
func (v *survey) addSweep(due []*segment) {
	slices.SortStableFunc(due, func(a, b *segment) int { return a.start.compare(b.start) })
	count := 0
	for weight, read := 0, 0; count < len(due) && read < v.sizes.runFanIn && weight < 2*v.sizes.fullCell(); count++ {
		if weight += due[count].weight(); due[count].dead < due[count].items {
			read++
		}
	}
	if count == 0 {
		return
	}
	v.add(eventFilesAmong(due[:count]), eventsLevel, 0)
	sweep := v.chores[len(v.chores)-1]
	sweep.purges, sweep.patches = true, map[*segment]bool{}
	for _, file := range sweep.inputs {
		sweep.patches[file] = !file.isLent() && file.worthPatching(v.sizes)
	}
}

// eachLivePointer visits the pointers into some files that no cut hides, in the order of their records.
// A walk can be long, so it holds only a part of the tree at a time. That is safe, as a dead event stays dead.
func (r *rewrite) eachLivePointer(files eventFiles, visit func(*point, *stretch, *segment) error) error {
	if len(files) == 0 {
		return nil
	}
	var record *point
	take := func(s *stretch) error {
		if s.isPointer() {
			if file := files.find(s.origin, *record); file != nil {
				return visit(record, s, file)
			}
		}
		return r.did(len(s.events))
	}
	for rest := hull(files); rest.start.compare(rest.end) < 0; {
		// Once a shard has left, merges may drop its cuts before the pointers that those hide. So each part needs its own look at the slots.
		live, step, segments := r.store.holdFirstPart(rest, (*view).treeWithin)
		keeps := live.keeper()
		err := r.store.eachRow(segments, step, withEvents, func(sum *row) error {
			if err := r.did(len(sum.value) + itemWeight); err != nil {
				return err
			}
			if !keeps(sum.slot, math.MaxUint64) {
				if n := len(r.passedOver); n == 0 || r.passedOver[n-1] != sum.slot {
					r.passedOver = append(r.passedOver, sum.slot)
				}
				return nil
			}
			record = &sum.point
			return sum.eachStretch(take)
		})
		err = r.store.blame(err)
		if r.store.release(segments); err != nil {
			return err
		}
		rest.start = step.end
	}
	return nil
}

// holdFirstPart returns the start of a span, up to the end of one bottom cell, and holds the segments that choose picks for it.
func (s *Store) holdFirstPart(all span, choose func(*view, span) []*segment) (_ *liveSlots, part span, segments []*segment) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if cells := s.view.levels[bottomLevel].within(all); len(cells) > 1 {
		all.end = cells[0].end
	}
	return s.liveLocked(), all, hold(choose(s.view, all))
}

// treeWithin leaves out an older layout, which has no pointers.
func (v *view) treeWithin(wanted span) []*segment {
	return those(v.within(wanted), func(in *segment) bool { return in.old == nil })
}

// mark counts the live events of the survey's event files.
func (r *rewrite) mark() error {
	// Some files may lack events of a lost shard. To count those could hide as many dead events of other shards.
	// The samples of one that stays in use with holes do count. Its files are then swept for an erasure, but not again and again for room.
	sound, harmed := r.live.wholeSlots(), r.live.view.slotsOf(tenancy.isInUseWithHoles)
	r.marked = make(map[*segment]liveEvents, len(r.files))
	return r.eachLivePointer(r.files, func(record *point, s *stretch, file *segment) error {
		if anyBetween(sound, record.slot, record.slot) {
			live := r.marked[file]
			r.marked[file] = liveEvents{live.count + int(s.count), live.samples | file.samplesOf(record, s)}
		} else if anyBetween(harmed, record.slot, record.slot) {
			live := r.marked[file]
			r.marked[file] = liveEvents{live.count, live.samples | file.samplesOf(record, s)}
		}
		return nil
	})
}

// endMarking takes a marking's result, for the files that are still there. The caller holds s.writing.
func (s *Store) endMarking(c *chore) error {
	var e edit
	for _, file := range c.files {
		// Pointers into a file that was merged meanwhile may have been joined to others.
		if file.mergingTo.Load() != 0 || s.view.files.find(file.lowest, file.start) != file {
			continue
		}
		// If there are more pointers than events, a sweep will find out why.
		live := c.marked[file]
		file.dead = max(file.items-live.count, live.count-file.items)
		file.hidden |= file.allSamples() &^ live.samples
		if file.weighGarbage(); file.dead == 0 && file.taintedAt != c.taintedMeanwhile {
			file.taintedAt, e.marked = c.taintedMeanwhile, append(e.marked, file)
		}
	}
	if len(e.marked) == 0 {
		return nil
	}
	return s.commit(&e)
}
