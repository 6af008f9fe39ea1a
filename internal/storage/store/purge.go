package store

import (
	"slices"
	"time"
)

// An erased record's bytes stay in old segments, which on a quiet node nothing else would ever
// rewrite. So a segment is tainted from when it has cuts, or bytes that are no longer wanted. A merge hands
// the earliest such time on, for as long as cuts remain. When that is overdue, the purge takes them to the bottom.

// cheapPurge is how many bytes a second a store may rewrite to purge sooner than it must.
// On a disk that is filling it is tightPurge, since hidden.go does not see all that cuts would free.
const cheapPurge, tightPurge = 256 << 10, 8 << 20

// now is in milliseconds, or in epochs for a simulation. It is never 0. The caller holds s.writing.
func (s *Store) now() uint64 {
	if s.simulation != nil {
		return s.view.epoch + 1
	}
	return uint64(time.Now().UnixMilli())
}

// earlier takes 0 for never.
func earlier(a, b uint64) uint64 { return min(a-1, b-1) + 1 }

func firstTainted(segments []*segment) (at uint64) {
	for _, s := range segments {
		at = earlier(at, s.taintedAt)
	}
	return at
}

// A deadline says when taints are overdue, in the units of Store.now.
type deadline struct {
	now uint64
	// grace is how long one may wait. The longer it is, the more erasures share each rewrite.
	grace uint64
	// allowed is when its bytes must be gone, or 0 if there is no limit.
	allowed uint64
	// hurried is the last that gets no grace.
	hurried uint64
}

// deadline leaves half of the time allowed for the work, which may be to rewrite the whole store.
func (s *Store) deadline(all []*segment, allowed int64, rate uint64) deadline {
	d := deadline{now: s.now(), grace: uint64(totalWeight(all)) * 1000 / rate, allowed: uint64(allowed)}
	if s.simulation != nil {
		d.grace = uint64(s.simulation.FanIn - 2)
	} else if allowed > 0 {
		d.grace = min(d.grace, d.allowed/2)
	}
	return d
}

// overdue is true of a taint from the future too. The clock was then set back, and its age is not known.
func (d deadline) overdue(taintedAt uint64) bool {
	return taintedAt != 0 && (d.now-taintedAt >= d.grace || taintedAt <= d.hurried)
}

// urgency rises from the half of the time allowed to three quarters.
func (d deadline) urgency(taintedAt uint64) int {
	if d.allowed == 0 {
		return 0
	}
	return int(4*maxUrgency*min(d.now-taintedAt, d.allowed)/d.allowed) - 2*maxUrgency
}

// PurgeWithin sets how soon records and completion records must leave the disk, once a checkpoint or a Replace has given them up.
func (s *Store) PurgeWithin(records, completions time.Duration) {
	s.purgeRows.Store(max(records.Milliseconds(), 1))
	s.purgeRecords.Store(max(completions.Milliseconds(), 1))
}

// LateToPurge returns the size of the segments that should have been purged by now.
func (s *Store) LateToPurge() uint64 { return s.purgeLate.Load() }

// taint notes which segments may have bytes of vacated slots, or expired completion records. The caller holds s.writing.
func (s *Store) taint(all []*segment, vacated []slot, live *liveSlots) error {
	var e edit
	for _, in := range all {
		left := anyBetween(vacated, in.start.slot, in.end.slot)
		if left {
			in.vacated, in.vacatedMeanwhile = live.vacatedShare(in), in.busy
		}
		expiring := in.level == recordsLevel && in.lowest < live.highest && in.siftedAt != live.progress
		if (left || expiring) && in.taintedAt == 0 {
			in.taintedAt, e.marked = s.now(), append(e.marked, in)
		}
	}
	if len(e.marked) == 0 {
		return nil
	}
	return s.commit(&e)
}

// planPurge adds the chores for overdue taints. When there are none, it clears the manifest of what they replaced.
func (s *Store) planPurge(v *survey, all []*segment) error {
	rate := uint64(cheapPurge)
	if s.tight.Load() {
		rate = tightPurge
	}
	rows, records := s.deadline(all, s.purgeRows.Load(), rate), s.deadline(all, s.purgeRecords.Load(), rate)
	if v.takeHidden(all) {
		s.hurriedAt = rows.now
	}
	rows.hurried = s.hurriedAt
	var due []*segment
	var late uint64
	for _, in := range all {
		d := rows
		if in.level == recordsLevel {
			d = records
		}
		if !d.overdue(in.taintedAt) {
			continue
		}
		due, v.urgency = append(due, in), max(v.urgency, d.urgency(in.taintedAt))
		if d.allowed > 0 && d.now > in.taintedAt+d.allowed {
			late += uint64(in.size)
		}
	}
	s.purgeLate.Store(late)
	first := len(v.chores)
	for _, in := range due {
		if in.cuts == 0 && in.old == nil && !in.isEventFile() {
			v.addAlone(in)
		}
	}
	// Cuts can't be dropped above records that are not converted yet.
	for level := 0; len(due) > 0 && v.old == nil && level <= bottomLevel; level++ {
		for _, c := range v.levels[level] {
			if slices.ContainsFunc(c.segments, func(in *segment) bool { return in.cuts > 0 && rows.overdue(in.taintedAt) }) {
				v.addCell(c)
			}
		}
	}
	for _, c := range v.chores[first:] {
		c.purges = true
	}
	s.planEventGarbage(v, all, rows)
	// A purge that never pauses must not keep the manifest waiting, nor have it written after each step.
	m := &s.manifest
	if rows.overdue(m.taintedAt) && (len(due) == 0 || rows.now-m.writtenAt >= rows.grace/4) {
		return s.writeManifest(s.view)
	}
	return nil
}
