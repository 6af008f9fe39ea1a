package store

import (
	"slices"
	"time"
)

// An erased record's bytes stay in old segments, which on a quiet node nothing else would ever
// rewrite. So a segment is tainted from when it has cuts, or bytes that are no longer wanted. A merge hands
// the earliest such time on, for as long as cuts remain. When that is overdue, the purge takes them to the bottom.

// cheapPurge is how many bytes a second a store may rewrite to purge sooner than it must.
const cheapPurge = 256 << 10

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

// grace is how long a taint may wait, in the units of now. The longer it is, the more erasures share each
// rewrite. It leaves half of the time allowed for the work, which may be to rewrite the whole store.
func (s *Store) grace(all []*segment) (grace, allowed uint64) {
	if s.simulation != nil {
		return uint64(s.simulation.FanIn - 2), 0
	}
	grace = uint64(totalWeight(all)) * 1000 / cheapPurge
	if allowed = uint64(s.purgeWithin.Load()); allowed > 0 {
		grace = min(grace, allowed/2)
	}
	return grace, allowed
}

// PurgeWithin sets how soon bytes must leave the disk, once a checkpoint or a Replace has given them up.
func (s *Store) PurgeWithin(limit time.Duration) { s.purgeWithin.Store(max(limit.Milliseconds(), 1)) }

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
			in.taintedAt, e.tainted = s.now(), append(e.tainted, in)
		}
	}
	if len(e.tainted) == 0 {
		return nil
	}
	return s.commit(&e)
}

// planPurge adds the chores for overdue taints. When there are none, it clears the manifest of what they replaced.
func (s *Store) planPurge(v *survey, all []*segment) error {
	now := s.now()
	grace, allowed := s.grace(all)
	// A taint from the future means that the clock was set back, and then its age is not known.
	overdue := func(taintedAt uint64) bool { return taintedAt != 0 && now-taintedAt >= grace }
	due := those(all, func(in *segment) bool { return overdue(in.taintedAt) })
	if len(due) > 0 && allowed > 0 {
		// It hurries more and more from the half of the time allowed to three quarters.
		age := min(now-firstTainted(due), allowed)
		v.urgency = max(v.urgency, int(4*maxUrgency*age/allowed)-2*maxUrgency)
	}
	first := len(v.chores)
	for _, in := range due {
		if in.cuts == 0 && in.old == nil {
			v.addAlone(in)
		}
	}
	// Cuts can't be dropped above records that are not converted yet.
	for level := 0; len(due) > 0 && v.old == nil && level <= bottomLevel; level++ {
		for _, c := range v.levels[level] {
			if slices.ContainsFunc(c.segments, func(in *segment) bool { return in.cuts > 0 && overdue(in.taintedAt) }) {
				v.addCell(c)
			}
		}
	}
	for _, c := range v.chores[first:] {
		c.purges = true
	}
	// A purge that never pauses must not keep the manifest waiting, nor have it written after each step.
	m := &s.manifest
	if overdue(m.taintedAt) && (len(due) == 0 || now-m.writtenAt >= grace/4) {
		return s.writeManifest(s.view)
	}
	return nil
}
