package once

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// Each id stays until its old time is up, or for the new time from the change, whichever comes first. It then goes soon.
func TestAnySeriesOfSettingsKeepsItsPromise(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type outcome struct{ id, born, earliest uint64 }
		s := newTimed()
		var all []outcome
		for range rapid.IntRange(1, 6).Draw(t, "changes") {
			s.KeepOutcomes = time.Duration(rapid.IntRange(1, 12).Draw(t, "hours")) * time.Hour
			kept, changed := uint64(s.KeepOutcomes.Microseconds()), s.Odometer()
			for i := range all {
				if o := &all[i]; o.id >= s.KeptFrom {
					o.earliest = max(min(o.earliest, changed+kept), o.born+kept)
				}
			}
			_, span := s.spans()
			outage := rapid.SampledFrom([]uint64{0, 3 * second, day}).Draw(t, "outage")
			for range rapid.IntRange(1, 60).Draw(t, "spells") {
				s.run(20 * minute)
				all = append(all, outcome{s.Time, s.Odometer(), s.Odometer() + kept})
				for _, o := range all {
					if o.id < s.KeptFrom && s.Odometer() < o.earliest {
						t.Fatalf("an outcome has gone %d µs early", o.earliest-s.Odometer())
					}
					if o.id >= s.KeptFrom && o.born <= changed && s.Odometer() > changed+span+minute && s.KeptGap.To == 0 {
						t.Fatalf("an outcome has outlasted the new time")
					}
				}
			}
			s.step(outage, 0, 0)
		}
	})
}

func TestAnUndoneShorteningLeavesNoTrace(t *testing.T) {
	slipped, steady := newTimed(), newTimed()
	slipped.KeepOutcomes = 20 * time.Minute
	slipped.run(15 * minute)
	slipped.KeepOutcomes = steady.KeepOutcomes
	slipped.run(minute)
	steady.run(16 * minute)
	require.Equal(t, steady, slipped)
}

func TestAShorteningWaitsForNoEarlierOutageOrShortening(t *testing.T) {
	s := newTimed()
	s.KeepOutcomes = 168 * time.Hour
	s.run(7 * day)
	s.step(3*second, 0, 0)
	s.KeepOutcomes = 24 * time.Hour
	s.run(hour)
	s.KeepOutcomes = time.Hour
	s.run(hour + 3*minute)
	s.requireUsual(t)
}

func TestSmallStepsDownPutNoShorteningOff(t *testing.T) {
	s := newTimed()
	s.KeepOutcomes = 168 * time.Hour
	s.run(7 * day)
	id := s.Time
	for minutes := 60; minutes > 57; minutes-- {
		s.KeepOutcomes = time.Duration(minutes) * time.Minute
		s.run(25 * minute)
	}
	require.Greater(t, s.KeptFrom, id)
}
