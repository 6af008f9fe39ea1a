package sim

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The journal weighs options that were not chosen. Each is built as a planted
// bug is, and then put through the measurements of measure_test.go.

var (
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
	{"storms", "no-merging", "engine/route/park.go", []string{"write != nil && r.merge(", "false && r.merge("}},
	{"storms", "refuse-at-once", "engine/route/park.go", []string{
		"func (r *Router) park(c *call.Call) {",
		`func (r *Router) park(c *call.Call) { r.refuse(c, api.Cause_NO_OWNER, "no owner"); r.denied = false; return`,
		"calls, r.parked.calls...)\n\t\tr.release()",
		"calls, r.parked.calls...); r.release(); r.unpark(func(c *call.Call) bool { r.park(c); return true })",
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

func TestOptions(t *testing.T) {
	if !*weigh {
		t.Skip("this only takes measurements: give -options")
	}
	for _, o := range options {
		t.Run(o.topic+"/"+o.name, func(t *testing.T) {
			args := []string{"test", "-v", "-vet=off", "-timeout=0", "-run=^TestMeasure$"}
			if o.file != "" {
				args = append(args, "-overlay", o.overlay(t))
			}
			args = append(args, ".", "-measure", o.topic, "-seeds", fmt.Sprint(*seedCount))
			output, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput()
			require.NoError(t, err, "%s", output)
			t.Logf("\n%s", strings.Join(regexp.MustCompile(`(?m)^\| .*`).FindAllString(string(output), -1), "\n"))
		})
	}
}

func (o option) overlay(t *testing.T) string {
	path, err := filepath.Abs(filepath.Join("..", "..", o.file))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	for edit := range slices.Chunk(o.edits, 2) {
		require.Equal(t, 1, strings.Count(string(source), edit[0]), "%s must hold this once: %s", o.file, edit[0])
	}
	return writeOverlay(t, map[string]string{path: strings.NewReplacer(o.edits...).Replace(string(source))})
}
