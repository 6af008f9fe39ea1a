package conformance

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// plantedBugs are wrong edits to the Python library, each with the case that must catch it and the words that it fails with.
var plantedBugs = []struct{ name, file, old, new, caughtBy, with string }{
	{
		"id-not-saved-before-the-send", "outbox.py",
		"self._save(number, entry)  # No copy", "pass  #",
		"outbox-killed", "Not equal",
	},
	{
		"expired-write-issued-again", "outbox.py",
		`        if isinstance(outcome, Unknown):`,
		"        if self._client._read('/v1/time', {}, 1e18) and self._client._transport.clock.now() > entry['id']['seq'] + 5e6:\n" +
			"            outcome = NotApplied(None, 'NEVER_ARRIVED', '')\n        if isinstance(outcome, Unknown):",
		"outbox-offline", `"12000", "3"`,
	},
	{
		"seq-from-the-wall-clock", "clock.py",
		"return now + int(0.98e6 * (uptime() - heard))", "return int(time.time() * 1e6)",
		"lost-messages", "Not equal",
	},
	{
		"refused-token-taken-as-final", "client.py",
		"return Unknown(id, error.cause, error.reason)", "return NotApplied(id, error.cause, error.reason)",
		"token-lapses", "NOT_APPLIED",
	},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	if !strings.Contains(*languages, "python") {
		t.Skip("they are in the Python library")
	}
	for _, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			dir, driver := install(t, "python")
			file := filepath.Join(dir, "site", "waybill", bug.file)
			source, err := os.ReadFile(file)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), bug.old))
			require.NoError(t, os.WriteFile(file, []byte(strings.Replace(string(source), bug.old, bug.new, 1)), 0o644))

			output, err := exec.Command(os.Args[0], "-test.run", "TestConformance/"+bug.caughtBy, "-driver", driver).CombinedOutput()
			require.Error(t, err, "%s", output)
			require.Contains(t, string(output), bug.with)
		})
	}
}
