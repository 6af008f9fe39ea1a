package store

import (
	"slices"
	"time"
)

// An erased record's bytes stay in old segments, which on a quiet node nothing else would ever
// rewrite. So a segment is tainted from when it has cuts, or bytes that are no longer wanted. A merge hands
// the earliest such time on, for as long as cuts remain. When that is overdue, the purge takes them to the bottom.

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
	// margin is the last part of allowed, which is kept for the work.
	margin uint64
	// hurried is the last that gets no grace.
	hurried uint64
}

// deadline leaves a margin for the work, which may be to walk the tree and then to rewrite the whole store. The margin is enough
// to rewrite the store twice at the usual speed, and is from a tenth to a half of the time allowed.
func (s *Store) deadline(weight int, allowed int64) deadline {
	d := deadline{now: s.now(), grace: timeFor(weight, s.tempo.earlyPurge(s.tight.Load())), allowed: uint64(allowed)}
	d.margin = min(max(d.allowed/10, uint64(s.tempo.leastMargin.Milliseconds()), timeFor(2*weight, s.tempo.speed)), d.allowed/2)
	if s.simulation != nil {
		d.grace = uint64(s.simulation.FanIn - 2)
	} else if allowed > 0 {
		d.grace = min(d.grace, d.allowed-d.margin)
	}
	return d
}

// overdue is true of a taint from the future too. The clock was then set back, and its age is not known.
func (d deadline) overdue(taintedAt uint64) bool {
	return taintedAt != 0 && (d.now-taintedAt >= d.grace || taintedAt <= d.hurried)
}

// hasten speeds the chores up once a taint has reached the margin. At first they are to rewrite a store of some weight
// in half of the margin. In case that is not enough, urgency rises from a quarter of the margin to its half.
func (d deadline) hasten(v *survey, taintedAt uint64, weight int) {
	left := d.allowed - min(d.now-taintedAt, d.allowed)
	if d.allowed == 0 || left > d.margin {
		return
	}
	margin := max(d.margin, 1)
	v.purgeSpeed = max(v.purgeSpeed, 2*float64(weight)*1000/float64(margin))
	v.urgency = max(v.urgency, 3*maxUrgency-int(4*maxUrgency*left/margin))
}

// patience is how long a step of an overdue purge may wait for others that it could share work with.
func (d deadline) patience() uint64 {
	if d.allowed == 0 {
		return d.grace / 4
	}
	return min(d.grace, d.margin) / 4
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
	if s.tight.Load() {
		v.urgency = max(v.urgency, maxUrgency/2)
	}
	weight := totalWeight(all)
	rows, records := s.deadline(weight, s.purgeRows.Load()), s.deadline(weight, s.purgeRecords.Load())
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
		due = append(due, in)
		d.hasten(v, in.taintedAt, weight)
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
	v.paceRunMerges(rows)
	s.planEventGarbage(v, all, rows)
	// A purge that never pauses must not keep the manifest waiting, nor have it written after each step.
	m := &s.manifest
	if rows.overdue(m.taintedAt) && (len(due) == 0 || rows.now-m.writtenAt >= rows.patience()) {
		return s.writeManifest(s.view)
	}
	return nil
}
