package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// The history takes several pieces, and has a gap in its midst and one at its end.
func TestAHistoryWithLostEventsIsExportedAndImported(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Shards: 1})
	var events []string
	for position := 3; position <= 30; position++ {
		if position < 10 || position > 14 {
			events = append(events, fmt.Sprintf(`{"position":"%d","event":%q,"client":"c","seq":"%d"}`, position, strings.Repeat("x", 30_000), api.MinSeq+position))
		}
	}
	const lost = `,"lost":[{"first":"10","last":"14"},{"first":"31","last":"33"}]`
	line := `{"key":"queue","histories":{"history":"33"},"events":{"history":{"events":[` + strings.Join(events, ",") + `]` + lost + "}}}\n"
	file := filepath.Join(t.TempDir(), "export.jsonl")
	require.NoError(t, os.WriteFile(file, []byte(strings.Replace(line, lost, "", 1)), 0o600))
	begin(t, nil, "import", file, c.addr()).fails("has the position 15 where 10 is due")
	require.NoError(t, os.WriteFile(file, []byte(line), 0o600))
	require.Contains(t, begin(t, nil, "import", file, c.addr()).succeeds(), "created 1 record")
	require.True(t, strings.Contains(begin(t, nil, "export", "--events", c.addr()).succeeds(), line), "the export differs from the file")

	n1 := c.Node("n1")
	refusal := c.settle(n1, "/v1/history?field=history&key=queue&from=10", nil)
	require.Equal(t, []string{"TRIMMED", "15"}, []string{refusal.Cause, refusal.Position})
	appended := c.write(n1, write{Client: "c", Seq: c.settle(n1, "/v1/time", nil).Now, Key: "queue", Ops: []op{event("next")}})
	require.Equal(t, "34", appended.Results[0]["position"])
}

func TestTheGapThatARecoveryLeavesIsExportedFromABackupAndImported(t *testing.T) {
	effort.SkipUnlessThorough(t)
	q := queuesIn(start(t, devcluster.Config{Nodes: 1, Shards: queueShards, Window: 10 * time.Second}))
	n1, key := q.Node("n1"), queueKey(0, "harmed/")
	q.addAndSave(key, n1)
	q.add(key)
	q.makeHolesAt("harmed/", 2, n1, 0)
	q.restartAll()
	q.awaitStatus("no sound copy left, such as shard 0")
	begin(t, nil, "shard", "recover", "--accept-loss", q.addr()).succeeds()

	backups, file := t.TempDir(), filepath.Join(t.TempDir(), "cut.jsonl")
	begin(t, nil, "backup", "--to", backups, q.addr()).succeeds()
	cut, err := exec.Command(binary, "export", "--events", "--from", backups).Output()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(file, cut, 0o600))
	other := startProgram(t, binary, devcluster.Config{Nodes: 1, Shards: 1})
	begin(t, nil, "import", file, other.addr()).succeeds()
	require.Contains(t, begin(t, nil, "export", "--events", other.addr()).succeeds(), `"lost":[{"first":"2","last":"2"}]`)
	require.Equal(t, q.events[key], other.settle(other.Node("n1"), "/v1/history?field=history&from=3&key="+key, nil).Events[0].Event)
}
