package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/load"
)

// Waits are promised only where there is room, and a busy machine may have none.
// So before its faults, a drill offers more than its load for a calm spell.
const (
	calmSpell = 5 * time.Second
	// secureWarmup lets the hub servers shake hands with all owners first. That is no lack of room, and would excuse the run.
	secureWarmup = 6 * time.Second
	// roomFactor is how much more. It is that of the promise.
	roomFactor = 1.25
	// roomyP99 is met only if the backlog grows by less than a twentieth of the spell's writes.
	// It is far above the benchmark's, as each run that it excuses is a test that is not made.
	roomyP99 = calmSpell / 20
)

// ErrInconclusive is the result of a drill that found no wrong answer, and could not judge its waits.
var ErrInconclusive = errors.New("inconclusive: no answer was wrong, but the calm spell showed no room, so waits were not judged")

// room is what the calm spell showed. Without one, waits are judged.
type room struct {
	lacking bool
	story   string
}

// roomRate returns what the cluster must carry in the calm for the drill's targets to hold.
func (d *drill) roomRate() float64 {
	if d.scenario.watch != nil {
		return 2 * d.Rate // These scenarios measure against that, and make no faults.
	}
	rate := d.Rate
	if d.Scenario == "storm" || d.Scenario == "migration" {
		rate += d.StormRate
	}
	if strings.Contains(d.NodeCPUs, "/") {
		rate *= replicas / (replicas - 1.0) // The survivors don't get a lost node's processors.
	}
	return roomFactor * rate
}

// lookForRoom plays the calm spell, with keys and clients of its own. Its answers are
// checked as a benchmark's are. It is traced only so that the load has as much to do as later.
func (d *drill) lookForRoom(ctx context.Context) error {
	config := d.standardLoad(d.roomRate(), calmSpell)
	config.Seed, config.TraceDir = ^d.Seed, filepath.Join(d.Dir, "calm")
	config.Warmup, config.RetryRate = 2*time.Second, 0
	if d.Secure {
		config.Warmup = secureWarmup
	}
	result, err := load.Run(ctx, config)
	if err == nil {
		err = result.Err()
	}
	if err != nil {
		return fmt.Errorf("in the calm spell: %w", err)
	}
	d.room.lacking = !result.Passes(roomyP99)
	d.room.story = fmt.Sprintf("In a calm spell at %.0f writes a second, p99 was %v. Room means at most %s.",
		config.Rate, result.P99, audit.Brief(roomyP99))
	d.say("%s", d.room.story)
	return os.RemoveAll(config.TraceDir)
}

// readyAtRest tells a node that was only late for lack of room from one that never recovers.
func (d *drill) readyAtRest(ctx context.Context) error {
	if !d.room.lacking {
		return nil
	}
	if err := d.cluster.WaitReady(ctx); err != nil {
		return fmt.Errorf("even with the load over: %w", err)
	}
	return nil
}

// findLate notes a failure that only means that something took too long.
func (d *drill) findLate(format string, args ...any) {
	if !d.room.lacking {
		d.find(format, args...)
		return
	}
	d.say("NOT JUDGED: "+format, args...)
}
