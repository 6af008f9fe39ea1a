package load_test

import (
	"context"
	"encoding/json"
	"io"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// small returns a light load of one second against a fake with the given bug.
func small(t *testing.T, bug bug, window time.Duration) (*fake, load.Config) {
	config := load.Standard(500, time.Second)
	config.Warmup, config.Scanners, config.Hubs, config.Counters, config.BadLinks = 0, 10, 3, 50, 0
	f, addrs := startFake(t, bug, 16, window)
	config.Addrs = addrs
	return f, config
}

func run(t *testing.T, config load.Config) *load.Result {
	result, err := load.Run(t.Context(), config)
	require.NoError(t, err)
	return result
}

// patience bounds a run that ends on a count. Retries and churn happen only while a run lasts,
// and a starved process can spend a fixed few seconds on its first writes.
const patience = 40 * time.Second

func TestARightStorePasses(t *testing.T) {
	t.Parallel()
	_, config := small(t, "", time.Minute)
	config.Duration, config.Warmup = patience, time.Second
	config.Scanners, config.Hubs, config.BadLinks, config.Crude, config.Churn = 40, 10, 0.1, 0.2, 20
	config.Hot = load.Hot{Writers: 10, Rate: 200, Counters: 3}
	config.Enough = func(seconds int, counts load.Counts, retried load.Retried) bool {
		caughtUp := counts.Applied >= int64(680*(seconds+1)) // The warm-up counts too. Stopping drops the arrivals that are late.
		return seconds >= 2 && caughtUp && counts.Churned > 0 && retried.Original > 0
	}
	result := run(t, config)
	require.NoError(t, result.Err())

	figures, counts, seconds := result.Figures, result.Counts, result.Seconds
	assert.InEpsilon(t, 500*seconds, figures.Writes.Count+figures.BadWrites.Count, 0.2)
	assert.InEpsilon(t, 200*seconds, figures.HotWrites.Count+figures.BadHotWrites.Count, 0.3)
	assert.InEpsilon(t, 50*seconds, figures.Reads.Count+figures.BadReads.Count, 0.6)
	assert.Zero(t, counts.NotApplied+counts.Unknown+counts.NotSent)
	assert.Greater(t, counts.Bad.Attempts, counts.Bad.Writes)
	assert.Positive(t, counts.Churned)
	assert.Positive(t, result.Retried.Original)
	assert.EqualValues(t, 53, result.Final.Counters)
	assert.Equal(t, result.Final.AllParcels, result.Final.Parcels)

	var summary strings.Builder
	result.WriteSummary(&summary)
	assert.Contains(t, summary.String(), "No wrong answer.")

	_, err := load.Run(t.Context(), config)
	assert.ErrorContains(t, err, "give another seed")
}

// A client that finds the time far behind its own estimate, as it can after a pause, goes on with lower seqs under a new identity.
func TestAFillOutlastsWritesThatMissTheWindow(t *testing.T) {
	t.Parallel()
	_, config := small(t, missesFill, time.Minute)
	// With no scans, no parcel has to expire, which the fake can't do.
	config.Aged, config.Mix, config.CheckTime = load.Aged{Parcels: 500, Passes: 2}, load.Mix{Counts: 1}, 0
	result := run(t, config)
	require.NoError(t, result.Err())
	assert.EqualValues(t, 500, result.Final.Parcels)
}

func TestANewIdentityIsNoBreachOfOrder(t *testing.T) {
	t.Parallel()
	f, config := small(t, "", 15*time.Minute)
	config.Duration, config.Counters = patience, 2
	config.Enough = func(seconds int, _ load.Counts, _ load.Retried) bool {
		f.behind.Store((2 * time.Minute).Microseconds())
		return seconds >= 3
	}
	require.NoError(t, run(t, config).Err())
}

func TestEveryBugIsCaught(t *testing.T) {
	t.Parallel()
	noReads := func(c *load.Config) { c.Reads = 0 }
	cases := []struct {
		bug    bug
		want   ledger.Check
		window time.Duration
		adjust func(*load.Config)
	}{
		{bug: losesAdd, want: ledger.WrongStored},
		{bug: doublesAdd, want: ledger.WrongStored},
		{bug: repeatsTotal, want: ledger.WrongResult},
		{bug: losesEvent, want: ledger.WrongStored},
		{bug: wrongPosition, want: ledger.WrongResult},
		{bug: corruptsEvent, want: ledger.WrongStored},
		{bug: wrongState, want: ledger.WrongResult},
		{bug: readsStale, want: ledger.WrongRead, adjust: func(c *load.Config) { c.Reads = 1 }},
		{bug: readsLoseCounter, want: ledger.WrongStored, adjust: noReads},
		{bug: refuses, want: ledger.WrongRefusal},
		{bug: reapplies, want: ledger.WrongRetry},
		{bug: changesAnswer, want: ledger.WrongRetry},
		{bug: changesAnswer, want: ledger.WrongCopy, adjust: func(c *load.Config) { c.BadLinks, c.Drain = 1, 2*time.Second }},
		{bug: expiresEarly, want: ledger.WrongRetry},
		{bug: neverExpires, want: ledger.WrongRetry, window: 100 * time.Millisecond, adjust: func(c *load.Config) {
			c.RetryAges = []time.Duration{120 * time.Millisecond}
		}},
	}
	// The runs mostly sleep, so they all go at once, whatever the number of cores.
	var wg sync.WaitGroup
	for _, c := range cases {
		wg.Go(func() {
			t.Run(string(c.bug), func(t *testing.T) {
				if c.window == 0 {
					c.window = time.Minute
				}
				play := func(duration time.Duration) *load.Result {
					_, config := small(t, c.bug, c.window)
					if config.Duration = duration; c.adjust != nil {
						c.adjust(&config)
					}
					return run(t, config)
				}
				// Only an id that is acknowledged before the run ends is retried, so a starved run may
				// never meet a bug in retries. Once one retry has been answered, it must be caught.
				result := play(time.Second)
				for d := 2 * time.Second; c.want == ledger.WrongRetry && answered(result.Figures.Retries) == 0 && d < time.Minute; d *= 2 {
					result = play(d)
				}
				assert.Positive(t, result.Wrong.ByCheck[c.want], "%+v", result.Wrong)
				assert.Error(t, result.Err())
				assert.False(t, result.Passes(time.Hour))
			})
		})
	}
	wg.Wait()
}

func answered(w meter.Waits) int64 { return w.Count - w.Unanswered }

func TestOldIDsExpire(t *testing.T) {
	t.Parallel()
	_, config := small(t, "", 2*time.Second)
	config.Duration, config.RetryAges = patience, []time.Duration{2400 * time.Millisecond}
	config.Enough = func(seconds int, _ load.Counts, retried load.Retried) bool {
		return seconds >= 4 && retried.Expired+retried.Original > 0
	}
	result := run(t, config)
	require.NoError(t, result.Err())
	assert.Positive(t, result.Retried.Expired)
	assert.Zero(t, result.Retried.Original)
}

func TestRetriesFallOnBothSidesOfTheWindow(t *testing.T) {
	t.Parallel()
	_, config := small(t, "", 2*time.Second)
	config.Duration = patience
	config.Enough = func(seconds int, _ load.Counts, retried load.Retried) bool {
		return seconds >= 6 && retried.Expired > 0 && retried.Original > 0
	}
	result := run(t, config)
	require.NoError(t, result.Err())
	assert.Positive(t, result.Retried.Expired)
	assert.Positive(t, result.Retried.Original)
}

// A store that stops answering must not slow the arrivals, and what it
// applied in silence must still be accounted for.
func TestWritesWithNoAnswerAreInfinitelySlow(t *testing.T) {
	t.Parallel()
	f, config := small(t, "", time.Minute)
	config.Hubs, config.Drain = 0, 100*time.Millisecond
	config.OnStart = func(time.Time) { f.silent.Store(true) }
	result := run(t, config)
	require.NoError(t, result.Err())

	assert.InDelta(t, 500, result.Figures.Writes.Count, 140)
	assert.Equal(t, result.Figures.Writes.Count, result.Figures.Writes.Unanswered)
	assert.True(t, math.IsInf(float64(result.P99), 1))
	assert.Zero(t, result.WritesPerSecond)
	assert.Positive(t, result.Counts.NotSent)
	assert.Positive(t, result.Counts.Unknown)
	assert.Equal(t, result.Counts.Unknown, result.Final.Settled)
	assert.False(t, result.Passes(time.Hour))
}

// Scanners have few writes in flight, so most of these wait in the client.
func TestAWaitRunsFromWhenTheWriteWasDue(t *testing.T) {
	t.Parallel()
	f, config := small(t, "", time.Minute)
	config.Scanners, config.Hubs = 1, 0
	config.OnStart = func(time.Time) {
		f.silent.Store(true)
		time.AfterFunc(1500*time.Millisecond, func() { f.silent.Store(false) })
	}
	result := run(t, config)
	require.NoError(t, result.Err())
	assert.Zero(t, result.Figures.Writes.Unanswered)
	assert.Greater(t, float64(result.Figures.Writes.P50), 500.0)
}

func TestAHopelessRunGivesUp(t *testing.T) {
	t.Parallel()
	_, config := small(t, "", time.Minute)
	config.Duration, config.GiveUpOver = 30*time.Second, time.Nanosecond
	result := run(t, config)
	require.NoError(t, result.Err())
	assert.Less(t, result.Seconds, 30)
	assert.False(t, result.Passes(time.Hour))
}

// runParts runs two parts side by side, and passes their results through JSON.
func runParts(t *testing.T, config load.Config) []*load.Result {
	config.Parts = 2
	parts := make([]*load.Result, config.Parts)
	var wg sync.WaitGroup
	for config.Part = range parts {
		config := config
		wg.Go(func() {
			result, err := load.Run(t.Context(), config)
			assert.NoError(t, err)
			text, err := json.Marshal(result)
			assert.NoError(t, err)
			assert.NoError(t, json.Unmarshal(text, &parts[config.Part]))
		})
	}
	wg.Wait()
	require.False(t, t.Failed())
	return parts
}

func TestPartsMerge(t *testing.T) {
	t.Parallel()
	_, config := small(t, "", time.Minute)
	parts := runParts(t, config)
	whole, err := load.Merge(parts)
	require.NoError(t, err)
	require.NoError(t, whole.Err())
	assert.InDelta(t, 500, whole.Figures.Writes.Count, 140)
	assert.Equal(t, parts[0].Figures.Writes.Count+parts[1].Figures.Writes.Count, whole.Figures.Writes.Count)
	assert.Equal(t, max(parts[0].Figures.Writes.Max, parts[1].Figures.Writes.Max), whole.Figures.Writes.Max)
	assert.EqualValues(t, config.Counters, whole.Final.Counters)

	_, err = load.Merge(parts[:1])
	assert.ErrorContains(t, err, "had 2 parts")
	_, err = load.Merge([]*load.Result{parts[0], parts[0]})
	assert.ErrorContains(t, err, "part 2 is missing")
}

// No part can tell a doubled add from another part's, so only the merge finds it.
func TestMergeChecksTheSharedCounters(t *testing.T) {
	t.Parallel()
	_, config := small(t, doublesAdd, time.Minute)
	config.Mix = load.Mix{Counts: 1}
	parts := runParts(t, config)
	require.NoError(t, parts[0].Err())
	whole, err := load.Merge(parts)
	require.NoError(t, err)
	assert.Positive(t, whole.Wrong.ByCheck[ledger.WrongStored])
}

func TestTheTraceHasEveryWrite(t *testing.T) {
	t.Parallel()
	_, config := small(t, "", time.Minute)
	config.TraceDir, config.BadLinks = t.TempDir(), 0.5
	result := run(t, config)
	require.NoError(t, result.Err())

	files, err := trace.Find(config.TraceDir)
	require.NoError(t, err)
	reader, err := trace.Open(files[0])
	require.NoError(t, err)
	defer reader.Close()
	writes, others := map[trace.Kind]int64{}, map[trace.Kind]int64{}
	for {
		item, err := reader.Next()
		if err == io.EOF {
			break
		}
		require.NoError(t, err)
		if x := item.Exchange; x.Request.GetWrite() != nil {
			writes[x.Kind]++
		} else {
			others[x.Kind]++
		}
	}
	counts := result.Counts
	assert.Equal(t, counts.Applied, writes[trace.Call])
	assert.GreaterOrEqual(t, writes[trace.Attempt], counts.Bad.Attempts-counts.Bad.Writes)
	assert.Equal(t, result.Retried.Original, writes[trace.Probe])
	assert.Equal(t, result.Final.Counters+2*result.Final.Parcels, others[trace.Final])
}

func TestARunEndsWithItsContext(t *testing.T) {
	t.Parallel()
	_, config := small(t, "", time.Minute)
	config.Duration = time.Hour
	ctx, cancel := context.WithCancel(t.Context())
	config.OnStart = func(time.Time) { time.AfterFunc(100*time.Millisecond, cancel) }
	_, err := load.Run(ctx, config)
	assert.ErrorIs(t, err, context.Canceled)
}
