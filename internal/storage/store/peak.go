package store

import (
	"math"
	"slices"
	"time"
)

// A merge of runs only saves reads of histories, so it can wait until a peak of writes is over. It also waits while
// events die so young that their copies would soon be garbage. Up to widestMerge runs may wait so.
// journal/even-merges.md says what that costs.

// A peak is forgotten within about peakMemory, and the last writes before a pause within about pauseMemory.
const peakMemory, pauseMemory = 15 * time.Second, 500 * time.Millisecond

// A rateMeter follows the bytes that are applied in a second.
type rateMeter struct {
	rate    float64
	applied int64
	at      time.Time
}

func (m *rateMeter) note(applied int64, memory time.Duration) float64 {
	now := time.Now()
	m.rate *= math.Exp(-now.Sub(m.at).Seconds() / memory.Seconds())
	m.rate += float64(max(applied-m.applied, 0)) / memory.Seconds()
	m.applied, m.at = max(applied, m.applied), now
	return m.rate
}

// gaugeWrites tells a survey whether the writes have all but stopped, or take much of the speed that chores have without them.
// The caller holds s.writing.
func (s *Store) gaugeWrites(v *survey) {
	if s.simulation == nil {
		applied, speed := s.applied(), float64(s.tempo.speed)
		v.idle = s.inflow.lately.note(applied, pauseMemory) < speed/4096
		v.atPeak = s.inflow.usually.note(applied, peakMemory) > speed/2 && !v.idle
		v.turnsOver = s.inflow.eventsHidden > s.inflow.eventsSaved/2 && !v.idle
	}
}

// paceRunMerges lets the merges of runs wait that have not begun, or else hastens them if many are due.
// Files with garbage wait too, as they may soon die whole. But if a purge is due, each sweep of a few of them would walk the whole tree.
func (v *survey) paceRunMerges(purge deadline) {
	// While about as many events die as come, the inputs' share of all events is also that of a life which they span.
	const leastSpansPerLife = 4
	var fresh []*chore
	runs, widest := 0, max(v.sizes.widestMerge, v.sizes.runFanIn)
	for _, c := range v.chores {
		if c.mergesRuns() && c.inputs[0].mergingTo.Load() == 0 {
			fresh, runs = append(fresh, c), runs+len(eventFiles(c.inputs).runs())
		}
	}
	for _, c := range fresh {
		diesSoon := v.turnsOver && leastSpansPerLife*totalSize(c.inputs) > totalSize(v.files)
		c.waits = (v.atPeak || diesSoon) && runs < widest && !slices.ContainsFunc(c.inputs, func(file *segment) bool {
			return file.dead > 0 && purge.overdue(file.taintedAt)
		})
	}
	v.fallBehind(onEventFiles, 3*runs/widest-3)
}
