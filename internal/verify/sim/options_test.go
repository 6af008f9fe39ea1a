package sim

import (
	"flag"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/overlay"
)

// The journal weighs options that were not chosen. Each is built as a planted
// bug is, and then put through the measurements of measure_test.go.

var (
	// This repeats the journal's measurements. It is off because it checks nothing. Turn it on to weigh an option
	// again: journal/failover.md, storms.md, slow-disks.md and old-disks.md.
	weigh   = flag.Bool("options", false, "build the simulator with each of the journal's options, and measure it")
	measure = flag.String("measure", "", "take this measurement")
)

type option struct {
	// topic names the journal's entry, and its measurement.
	topic, name string
	// file is under internal, and edits has pairs of old and new text.
	file  string
	edits []string
}

const (
	shippedLease = "Contact = time.Second"
	afterBegin   = "c.makeLanes()"
)

var options = []option{
	{topic: "leases", name: "shipped"},
	{"leases", "half-a-second", "base/timeout/timeout.go", []string{shippedLease, "Contact = time.Second / 2"}},
	{"leases", "two-seconds", "base/timeout/timeout.go", []string{shippedLease, "Contact = 2 * time.Second"}},
	{"leases", "early-pre-vote-dropped", "engine/shard/vote.go", []string{"e.early, e.earlyAt = request, e.now()", ""}},
	{"leases", "quiet-shards-at-full-speed", "engine/shard/leader.go", []string{"l.quietTicks%2 == 0", "true"}},
	{"leases", "fallback-after-ten-ticks", "base/timeout/timeout.go", []string{"Leader = 7", "Leader = 10"}},

	{topic: "storms", name: "shipped"},
	{"storms", "no-merging", "engine/route/park.go", []string{"isWrite && r.merge(", "false && r.merge("}},
	{"storms", "refuse-at-once", "engine/route/park.go", []string{
		"func (r *Router) park(c *call.Call) {",
		`func (r *Router) park(c *call.Call) { r.refuse(c, api.Cause_NO_OWNER, "no owner"); r.denied = false; return`,
		"r.parked.calls...), 0\n\t\tr.release()",
		"r.parked.calls...), 0; r.release(); r.unpark(func(c *call.Call) bool { r.park(c); return true })",
	}},

	{topic: "slow-disks", name: "shipped"},
	{"slow-disks", "fixed-time-outs", "base/timeout/timeout.go", []string{"max(Multiple*takes, least)", "least"}},

	{topic: "old-disks", name: "shipped"},
	asOption("marks-ignored"),
	asOption("doubt-ignored"),
	asOption("witness-taken-at-its-word"),
	asOption("wiped-node-votes"),
	{"old-disks", "every-restart-in-doubt", "engine/core/open.go", []string{
		afterBegin, "config.Identity.InDoubt = config.Identity.InDoubt || len(config.Identity.Runs) > 1; " + afterBegin,
	}},
}

func asOption(name string) option {
	bug := plantedBugs[slices.IndexFunc(plantedBugs, func(bug plantedBug) bool { return bug.name == name })]
	return option{"old-disks", name, bug.file, []string{bug.old, bug.new}}
}

// Without -options this only checks that each edit still applies.
func TestOptions(t *testing.T) {
	for _, o := range options {
		t.Run(o.topic+"/"+o.name, func(t *testing.T) {
			edits := overlay.New(t)
			for edit := range slices.Chunk(o.edits, 2) {
				edits.Replace(internal+o.file, edit[0], edit[1])
			}
			if *weigh {
				takeMeasurement(t, o.topic, edits)
			}
		})
	}
}

func takeMeasurement(t *testing.T, topic string, edits *overlay.Overlay) {
	command := exec.CommandContext(t.Context(), "go", "test", edits.Flag(), "-tags=thorough", "-v", "-vet=off", "-timeout=0",
		"-run=^TestMeasure$", ".", "-measure", topic, "-seeds", fmt.Sprint(*seedCount))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	rows := regexp.MustCompile(`(?m)^\| .*`).FindAllString(string(output), -1)
	t.Logf("\n%s", strings.Join(rows, "\n"))
}
