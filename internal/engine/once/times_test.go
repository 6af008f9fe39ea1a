package once

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/entry"
)

const second, minute, hour, day = uint64(1e6), uint64(60e6), uint64(3600e6), uint64(86400e6)

// timed is one shard's times, which pass through an entry at each step.
type timed struct {
	entry.Times
	Policy
}

func newTimed() *timed {
	s := &timed{Policy: Policy{Window: 15 * time.Minute, KeepOutcomes: time.Hour}}
	s.step(20_000*day, 0, 0)
	return s
}

func (s *timed) step(by, ran, jumped uint64) {
	s.Advance(&s.Times, &Step{Now: s.Time + by, Ran: ran, Jumped: jumped})
	s.Times = entry.Read(entry.AppendTimes(nil, s.Times)).Times
}

func (s *timed) run(span uint64) {
	for range span / minute {
		s.step(minute, minute, 0)
	}
}

func (s *timed) requireUsual(t *testing.T) {
	window, kept := s.spans()
	require.Equal(t, entry.Times{Time: s.Time, Horizon: s.Time - window, KeptFrom: s.Time - kept, Skipped: s.Skipped}, s.Times)
}

func TestAnOutageAgesIDsAndDestroysNothing(t *testing.T) {
	s := newTimed()
	s.requireUsual(t)
	id, odometer := s.Time, s.Odometer()
	s.step(day, 0, 0)
	require.Equal(t, odometer, s.Odometer())
	require.Greater(t, s.Horizon, id)
	require.True(t, s.IsYoung(id, &s.Times))
	s.run(17 * minute)
	require.False(t, s.IsYoung(id, &s.Times))
	s.run(44 * minute)
	require.Less(t, s.KeptFrom, id)
	s.run(minute)
	s.requireUsual(t)
}

func TestAJumpAgesNoID(t *testing.T) {
	s := newTimed()
	id := s.Time
	s.step(day, 0, day)
	s.run(15 * minute)
	require.Less(t, s.Horizon, id)
	s.run(minute)
	require.Equal(t, s.Time-16*minute, s.Horizon)
}

func TestSmallExcessesAddUp(t *testing.T) {
	s := newTimed()
	odometer := s.Odometer()
	for range 1000 {
		s.step(second, second/2, 0)
	}
	require.Equal(t, odometer+500*second+slack, s.Odometer())
}

func TestOutcomesDoNotPileUpBehindFrequentGaps(t *testing.T) {
	s := newTimed()
	for range 100 {
		s.step(hour, 0, 0)
		s.run(30 * minute)
		require.Less(t, s.Time-s.KeptFrom, 8*hour)
	}
	s.run(3 * hour)
	s.requireUsual(t)
}

func TestRestoredTimesResumeAsAfterAnOutage(t *testing.T) {
	resumed, restarted := newTimed(), newTimed()
	Resume(&resumed.Times, resumed.Time+day)
	resumed.step(0, 0, 0)
	restarted.step(day, 0, 0)
	require.Equal(t, restarted, resumed)
}

func TestAnIdleShardOfAnOldFormatKeepsItsDeadlines(t *testing.T) {
	s := newTimed()
	s.Unmetered = true
	require.Equal(t, s.Times, entry.Read(entry.AppendTimes(nil, s.Times)).Times)
	stopped := s.Time + 30*day
	s.Advance(&s.Times, &Step{Now: stopped + hour, Reached: stopped, Owed: minute})
	require.Equal(t, stopped-minute, s.Odometer())
	s.Advance(&s.Times, &Step{Now: s.Time, Reached: stopped, Owed: minute})
	require.Equal(t, stopped-minute, s.Odometer(), "that is owed only once")
}

func TestKeepingMoreRevivesNothingAndOutlastsWrongClocks(t *testing.T) {
	for _, leaps := range []int{0, 1, 5} {
		s := newTimed()
		keptFrom, id := s.KeptFrom, s.Time
		s.KeepOutcomes = 10 * time.Hour
		for i := range 10 {
			if i < leaps {
				s.step(day, 0, 0)
			}
			require.Equal(t, i == 0, s.IsYoung(id, &s.Times))
			require.Equal(t, keptFrom, s.KeptFrom)
			s.run(hour)
		}
		require.Less(t, s.KeptFrom, id)
		s.run(6 * hour)
		s.requireUsual(t)
	}
}

func TestKeepingLessGivesEveryIDTheNewTimeOrItsOld(t *testing.T) {
	s := newTimed()
	s.KeepOutcomes = 10 * time.Hour
	s.run(10 * hour)
	keptFrom := s.KeptFrom
	s.KeepOutcomes = time.Hour
	s.run(hour)
	require.Equal(t, keptFrom+hour, s.KeptFrom)
	s.run(20 * minute)
	s.requireUsual(t)
}

func TestKeepingMoreAfterTwoGapsCountsNeither(t *testing.T) {
	for _, gap := range []uint64{5 * hour, day} {
		for _, restored := range []bool{false, true} {
			s := newTimed()
			s.step(minute, 0, 0)
			s.run(20 * minute)
			keptFrom, id := s.KeptFrom, s.Time
			if restored {
				Resume(&s.Times, s.Time+gap)
			} else {
				s.step(gap, 0, 0)
			}
			s.KeepOutcomes = 10 * time.Hour
			s.run(minute)
			assert.True(t, s.IsYoung(id, &s.Times))
			s.run(17 * minute)
			assert.False(t, s.IsYoung(id, &s.Times))
			s.run(8 * hour)
			assert.Equal(t, keptFrom, s.KeptFrom)
			s.run(14 * hour)
			s.requireUsual(t)
		}
	}
}
