package conformance

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// replays has, for each port of the outbox's machine, the command that plays transcripts to it where the library
// is installed. It fails at the first line that differs, and otherwise prints how many it has played.
var replays = map[string]string{
	"java":       "java -cp $JARS:waybill.jar $CLIENTS/conformance/drivers/Replay.java",
	"python":     "PYTHONPATH=site /usr/bin/python3 $CLIENTS/conformance/drivers/replay.py",
	"typescript": "node $CLIENTS/conformance/drivers/replay.mjs node_modules/@parcelwise/waybill/dist",
}

func TestTranscripts(t *testing.T) {
	for language, replay := range replays {
		if !strings.Contains(*languages, language) {
			continue
		}
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			const files = " $CLIENTS/conformance/transcripts/*.jsonl"
			dir, _ := install(t, language)
			require.Equal(t, shell(t, dir, "cat"+files+" | wc -l"), shell(t, dir, replay+files))
		})
	}
}
