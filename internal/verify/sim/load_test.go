package sim

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/parcelwise/waybill/internal/verify/effort"
)

var (
	// The sweep judges waits under every load and fault, and -benchmark does so at full size. They are off because
	// they take core-hours. Turn them on after a change to admission, failover or a time-out: journal/load.md.
	sweep = flag.Uint64("sweep", 0, "how many seeds to run under load, from -first on")
	full  = flag.Bool("benchmark", false, "give -seed the benchmark's three nodes at their full rate, which takes minutes and up to 30 GiB")
	only  = flag.String("only", "", "sweep only the seeds whose scenarios match this")
	draws = flag.Uint64("draws", 0, "play the share of the sweep that matches -only so many times more, with other dice")
	// These keep a sweep that does not pass from getting worse. They excuse no broken promise.
	missesWithRoom = flag.Int("misses-with-room", 0, "how many of the sweep's runs with room may miss a limit")
	missesWithout  = flag.Int("misses-without", 0, "how many of the others may")
)

// outcome is what a scenario came to.
type outcome struct {
	Scenario
	figures Figures
	failure *Failure
}

func (o outcome) passed() bool { return o.failure == nil && len(o.figures.Misses) == 0 }

func (o outcome) String() string {
	text := fmt.Sprintf("-seed %d: %v: %v", o.seed, o.Scenario, o.figures)
	for _, miss := range o.figures.Misses {
		text += fmt.Sprintf("\n\tMISSED %s: %s", miss.Limit, miss.Detail)
	}
	if o.failure != nil {
		text += fmt.Sprint("\n\tBROKEN ", o.failure)
	}
	return text
}

// writesPerCore bounds the writes of the runs under way. Each takes about 6 KB until its run ends.
const writesPerCore = 250_000

// writes returns about how many the scenario makes.
func (s Scenario) writes() int64 {
	capacity := newLoadRun(s, nil).capacity(0).writes
	return int64(capacity * (15*easyLoad + 1.5*s.load*s.surge.Seconds()))
}

// playAll runs scenarios on all cores.
func playAll(scenarios []Scenario) []outcome {
	outcomes := make([]outcome, len(scenarios))
	most := int64(writesPerCore * runtime.GOMAXPROCS(0))
	memory := semaphore.NewWeighted(most)
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := int(taken.Add(1)) - 1; i < len(scenarios); i = int(taken.Add(1)) - 1 {
				writes := min(scenarios[i].writes(), most)
				must(memory.Acquire(context.Background(), writes))
				figures, result := scenarios[i].Play(nil)
				memory.Release(writes)
				outcomes[i] = outcome{scenarios[i], figures, result.Failure}
			}
		})
	}
	workers.Wait()
	return outcomes
}

func playAlone(t *testing.T, s Scenario) {
	figures, result := s.Play(os.Stdout)
	o := outcome{s, figures, result.Failure}
	t.Log(o)
	require.True(t, o.passed())
}

// collectOften is for long runs under load. They keep all their writes, so garbage must not pile up as for other seeds.
func collectOften() (was int) { return debug.SetGCPercent(150) }

func TestSweep(t *testing.T) {
	if *sweep == 0 && *oneSeed == 0 {
		t.Skip("give -sweep or -seed")
	}
	collectOften()
	// The limit for other seeds is less than these runs keep, and the collector would never rest.
	debug.SetMemoryLimit(int64(max(runtime.GOMAXPROCS(0), 2)) << 32)
	if *oneSeed != 0 {
		s := LoadScenario(*oneSeed)
		if *full {
			s.hardware, s.nodes, s.skew = benchmarkNode, 3, asMeasured
		}
		playAlone(t, s)
		return
	}
	var scenarios []Scenario
	for seed, wanted := *firstSeed, regexp.MustCompile(*only); seed < *firstSeed+*sweep; seed++ {
		if s := LoadScenario(seed); wanted.MatchString(s.String()) {
			scenarios = append(scenarios, s)
		}
	}
	outcomes := playAll(scenarios)
	missedByRoom := map[bool]int{}
	for _, o := range outcomes {
		if o.failure != nil || o.figures.LongestKept > answerWithin {
			t.Error(o)
		} else if !o.passed() {
			t.Log(o)
			missedByRoom[o.figures.Room]++
		}
	}
	t.Log("\n", summarize(outcomes))
	assert.LessOrEqual(t, missedByRoom[true], *missesWithRoom, "runs with room that missed a limit")
	assert.LessOrEqual(t, missedByRoom[false], *missesWithout, "runs without room that missed a limit")
}

// TestAShareOfTheSweep takes each single fault at 45%, and some at 150%. Double faults are left to the
// full sweep, as they still miss its limits: see internal/verify/sim/sweep.md. All run on one
// kind of machine, so that they share the measurements of its capacity.
func TestAShareOfTheSweep(t *testing.T) {
	defer debug.SetGCPercent(collectOften())
	double := []string{crashBesideSlowCPU(0).name, zoneAndSlowLinks.name}
	inOverload := []string{noTrigger.name, crash.name, longPause.name, outage(0).name}
	var scenarios []Scenario
	for seed := range uint64(len(sweptLoads) * len(sweptTriggers(newDice(0)))) {
		s := LoadScenario(seed)
		if s.hardware, s.skew = thinNode, asMeasured; !s.trigger.wholeZone {
			s.nodes = 3
		}
		if s.load == 0.45 && !slices.Contains(double, s.trigger.name) || s.load == 1.5 && slices.Contains(inOverload, s.trigger.name) {
			scenarios = append(scenarios, s)
		}
		if s.load == 0.45 && s.trigger.name == oneSlowCPU(0).name {
			s.throttled = true
			scenarios = append(scenarios, s)
		}
	}
	for _, o := range playAll(withDraws(scenarios[:min(len(scenarios), sweepShare)])) {
		assert.True(t, o.passed(), "%v", o)
		// Loads are shares of capacity, so the limits alone would not notice if that fell.
		assert.Greater(t, o.figures.Capacity, 1500.0, "%v", o)
		// Nor if a fault left less of it, which would lift the promises that need room.
		if o.load < 1 && (o.trigger.promise != 0 || o.trigger.outlier) {
			assert.True(t, o.figures.Room, "%v", o)
		}
	}
}

// TestHardScenariosKeepTheLimitsThatAlwaysHold has those that once left a request unanswered, passed their
// memory or were slow after an outage. Two must keep every limit. The others have no room, and still miss some.
func TestHardScenariosKeepTheLimitsThatAlwaysHold(t *testing.T) {
	effort.SkipUnlessThorough(t)
	defer debug.SetGCPercent(collectOften())
	crowded := Scenario{seed: 1, hardware: crowdedNode, nodes: 3, skew: asMeasured, load: 3, surge: 10 * time.Second, trigger: noTrigger}
	scenarios := []Scenario{LoadScenario(1510), LoadScenario(1359), LoadScenario(873), crowded, LoadScenario(762)}
	for _, o := range playAll(scenarios[:min(len(scenarios), mendedShare)]) {
		assert.Nil(t, o.failure, "%v", o)
		if o.seed == 1359 || o.seed == 873 {
			assert.Empty(t, o.figures.Misses, "%v", o)
		}
		for _, miss := range o.figures.Misses {
			assert.NotContains(t, []Limit{Answered, Memory, Attempts, Promised}, miss.Limit, "%v", o)
		}
	}
}

// withDraws shows whether scenarios pass by luck. Any change to the engine throws their dice anew, as these seeds do.
func withDraws(scenarios []Scenario) []Scenario {
	all := scenarios
	for _, s := range scenarios {
		if !regexp.MustCompile(*only).MatchString(s.String()) {
			continue
		}
		for range *draws {
			s.seed += 100_000
			all = append(all, s)
		}
	}
	return all
}

func TestLoadReplaysExactly(t *testing.T) {
	t.Parallel()
	s := Scenario{seed: 1, hardware: thinNode, nodes: 3, skew: asMeasured, load: 0.1, trigger: powerLoss}
	_, first := s.Play(nil)
	_, second := s.Play(io.Discard)
	require.Equal(t, first.Digest, second.Digest)
}

// summarize counts the failures by trigger and load, and by limit.
func summarize(outcomes []outcome) string {
	type cell struct {
		trigger string
		load    float64
	}
	runs, failed, triggers := map[cell]int{}, map[cell]int{}, map[string]bool{}
	missed, worst, worstBy := map[Limit]int{}, map[Limit]string{}, map[Limit]float64{}
	var failures, broken, writes, roomy, roomyFailures int
	for _, o := range outcomes {
		c := cell{o.trigger.name, o.load}
		runs[c]++
		triggers[c.trigger] = true
		writes += o.figures.Writes
		if !o.passed() {
			failed[c]++
			failures++
		}
		if o.figures.Room {
			roomy++
		}
		if o.figures.Room && !o.passed() {
			roomyFailures++
		}
		if o.failure != nil {
			broken++
		}
		for _, miss := range o.figures.Misses {
			missed[miss.Limit]++
			if miss.By > worstBy[miss.Limit] {
				worstBy[miss.Limit], worst[miss.Limit] = miss.By, fmt.Sprintf("%s, -seed %d: %v", miss.Detail, o.seed, o.Scenario)
			}
		}
	}
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "failed of run")
	for _, load := range sweptLoads {
		fmt.Fprintf(table, "\t%.0f%%", 100*load)
	}
	for _, trigger := range slices.Sorted(maps.Keys(triggers)) {
		fmt.Fprint(table, "\n", trigger)
		for _, load := range sweptLoads {
			fmt.Fprintf(table, "\t%d/%d", failed[cell{trigger, load}], runs[cell{trigger, load}])
		}
	}
	fmt.Fprint(table, "\n\n")
	for _, limit := range slices.SortedFunc(maps.Keys(missed), func(a, b Limit) int { return cmp.Or(missed[b]-missed[a], cmp.Compare(a, b)) }) {
		fmt.Fprintf(table, "%s\t%d missed\tworst: %s\n", limit, missed[limit], worst[limit])
	}
	must(table.Flush())
	fmt.Fprintf(&text, "%d seeds, %d writes: %d failed, of which %d broke a promise of safety or never mended\n", len(outcomes), writes, failures, broken)
	fmt.Fprintf(&text, "%d seeds, with room: %d failed\n", roomy, roomyFailures)
	return text.String()
}
