package load

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fake is a correct store, but for its one flaw.
type fake struct {
	flaw    string
	results map[int]int64
	stored  Stored
}

var errBroken = errors.New("broken")

func (f *fake) Queues() int { return 1 }

func (f *fake) Serve(ctx context.Context, queue *Queue) error {
	for ctx.Err() == nil {
		for _, w := range queue.Take(ctx, 10) {
			if f.flaw == "breaks" {
				return errBroken
			}
			result, duplicate := f.apply(w)
			queue.Answer(w, result, duplicate)
		}
	}
	return nil
}

func (f *fake) apply(w *Write) (result int64, duplicate bool) {
	result, duplicate = f.results[w.ID]
	switch {
	case !duplicate || f.flaw == "forgets ids":
		f.stored.Writes++
		f.stored.Totals[w.Key.String()] += int64(w.Amount)
		f.results[w.ID] = f.stored.Writes
		return f.stored.Writes, false
	case f.flaw == "changes results":
		result++
	case f.flaw == "adds twice":
		f.stored.Totals[w.Key.String()] += int64(w.Amount)
	case f.flaw == "loses writes":
		f.stored.Writes--
	}
	return result, true
}

func (f *fake) Stored(context.Context) (Stored, error) { return f.stored, nil }

func TestRunFindsEachFlaw(t *testing.T) {
	for flaw, want := range map[string]error{
		"none": nil, "breaks": errBroken,
		"forgets ids": ErrWrong, "changes results": ErrWrong, "adds twice": ErrWrong, "loses writes": ErrWrong,
	} {
		t.Run(flaw, func(t *testing.T) {
			t.Parallel()
			store := &fake{flaw: flaw, results: map[int]int64{}, stored: Stored{Totals: map[string]int64{}}}
			config := Config{Rate: 2000, Duration: 2 * time.Second, Seed: 1}
			_, err := Run(t.Context(), config, store, func() time.Duration { return 0 })
			require.ErrorIs(t, err, want)
		})
	}
}

func TestPlanIsTheStandardLoad(t *testing.T) {
	writes := plan(Config{Rate: 10_000, Duration: 10 * time.Second, Seed: 1})
	var fresh, adds, hottest float64
	repeated := map[int]bool{}
	for i := range writes {
		w := &writes[i]
		if w.isRepeat() {
			require.False(t, repeated[w.ID], "two repeats of an id could meet in a batch")
			require.Equal(t, writes[w.ID].Payload(), w.Payload())
			repeated[w.ID] = true
			continue
		}
		fresh++
		if w.Key < counters {
			adds++
		} else {
			require.Len(t, w.Event(), 100)
		}
		if w.Key == 0 {
			hottest++
		}
	}
	assert.InEpsilon(t, 100_000, fresh, 0.02)
	assert.InEpsilon(t, 0.25, adds/fresh, 0.03)
	assert.InEpsilon(t, 0.078, hottest/adds, 0.1)
	assert.InEpsilon(t, 0.01, float64(len(repeated))/fresh, 0.2)
}

func TestWaitsRunFromWhenDueAndSilenceIsInfinite(t *testing.T) {
	r := &run{writes: make([]Write, 100)}
	for i := range 98 {
		w := &r.writes[i]
		w.due, w.sent = 100*time.Millisecond, 130*time.Millisecond
		w.answered.Store(int64(140 * time.Millisecond))
	}
	figures := r.figures(time.Second, 0)
	assert.Equal(t, 98.0, figures.Applied)
	assert.Equal(t, 40.0, figures.P50)
	assert.Equal(t, math.Inf(1), figures.P99)
}
