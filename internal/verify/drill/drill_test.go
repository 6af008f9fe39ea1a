package drill_test

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

var conclusive = flag.Bool("conclusive", false, "fail a drill that had no room to judge waits, and do not skip it")

// TestShortDrill runs the real program, since a drill starts itself again in
// namespaces. It asserts nothing about speed but the promised 10 s, and that only where there is room.
func TestShortDrill(t *testing.T) {
	if testing.Short() {
		t.Skip("the drills take a minute")
	}
	program, err := devtest.Build(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Run("plain", func(t *testing.T) {
		requireClean(t, program, "--duration", "24s", "--faults", "kill,pause,cut,kill-all,power-loss-all")
	})
	t.Run("secure", func(t *testing.T) {
		effort.SkipUnlessThorough(t)
		requireClean(t, program, "--duration", "16s", "--faults", "kill,kill-all", "--secure")
	})
}

func requireClean(t *testing.T, program string, flags ...string) {
	dir := filepath.Join(t.TempDir(), "drill")
	args := []string{"drill", "--dir", dir, "--seed", "1", "--window", "5s", "--shards", "16", "--rate", "500", "--clients", "50", "--follow-ups"}
	launched := time.Now()
	output, err := exec.CommandContext(t.Context(), program, append(args, flags...)...).CombinedOutput()
	t.Logf("%s", output)
	exit, _ := errors.AsType[*exec.ExitError](err)
	inconclusive := exit != nil && exit.ExitCode() == 3
	if inconclusive {
		err = nil
	}
	if err != nil {
		logs, _ := filepath.Glob(filepath.Join(dir, "*.log"))
		for _, path := range logs {
			log, _ := os.ReadFile(path)
			t.Logf("%s:\n%s", path, log)
		}
	}
	require.NoError(t, err)

	// A drill that tested nothing would pass too.
	report, err := audit.Run(t.Context(), []string{dir}, audit.Options{Leap: trace.Leap(launched)})
	require.NoError(t, err)
	require.NotEmpty(t, report.Impacts)
	require.Regexp(t, `Read [1-9]\d* copies of histories`, string(output))
	for promise, v := range report.Verdicts {
		if !inconclusive || audit.Promise(promise) != audit.BoundedWait {
			require.Equal(t, "kept", v.Status(), v.Promise)
		}
	}
	require.Positive(t, report.Verdicts[audit.Saved].AcrossFaults)
	if inconclusive {
		const why = "inconclusive: every answer was right, but this machine had no room, so waits were not judged"
		require.False(t, *conclusive, why)
		t.Skip(why)
	}
}
