package conformance

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// plantedBugs are wrong edits to the Python library, each with the case that must catch it and the words that it fails with.
var plantedBugs = []struct {
	name, file     string
	edits          map[string]string
	caughtBy, with string
}{
	{
		// A write's stream would make up for the id, so that goes too.
		"id-not-saved-before-the-send", "rows.py",
		map[string]string{`_STATE = ("stream", "client", "seq", "void", "lineage", "floor", "former", "since", "release")`: "_STATE = ()"},
		"outbox-killed", "Not equal",
	},
	{
		// It can't make up for an id that no claim lists.
		"only-the-id-not-saved", "rows.py",
		map[string]string{`"client", "seq", "void"`: `"client", "void"`},
		"outbox-killed-in-touch", "Not equal",
	},
	{
		"expired-write-issued-again", "machine/answers.py",
		map[string]string{"e.answer, e.answered_under =": "answer = Answer('NOT_APPLIED', 'NEVER_ARRIVED') if m.latest() > e.seq + 5e6 else answer; e.answer, e.answered_under ="},
		"outbox-offline", `"16000", "4"`,
	},
	{
		"seq-from-the-wall-clock", "clock.py",
		map[string]string{"return max(self._highest, self.now())": "return int(time.time() * 1e6)"},
		"lost-messages", "Not equal",
	},
	{
		"refused-token-taken-as-final", "writer.py",
		map[string]string{"error.reason)\n        for earlier": "error.reason) and NotApplied(id, error.cause, error.reason)\n        for earlier"},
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
			planted := string(source)
			for right, wrong := range bug.edits {
				require.Equal(t, 1, strings.Count(planted, right))
				planted = strings.Replace(planted, right, wrong, 1)
			}
			require.NoError(t, os.WriteFile(file, []byte(planted), 0o644))

			output, err := runApart(bug.caughtBy, driver)
			require.Error(t, err, "%s", output)
			require.Contains(t, string(output), bug.with)
		})
	}
}
