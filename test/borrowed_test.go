package test

import (
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// appendedTexts returns the text of each key's last event, as the stream of changes has it.
func (c cluster) appendedTexts() map[string]string {
	changes, _ := drain(c.t, c.consumer(), client.ChangeOptions{})
	texts := map[string]string{}
	for _, change := range changes {
		for _, op := range change.Ops {
			if added := op.GetAppend(); added != nil {
				texts[change.Key] = added.Event
			}
		}
	}
	return texts
}

func TestAFollowerAConsumerAndABackupGetBorrowedTextsThatWereErased(t *testing.T) {
	effort.SkipUnlessThorough(t)
	// The smallest budget checkpoints every 8 MiB, so the shared log soon forgets.
	const shards, parcels, textSize = 64, 4000, 8 << 10
	c := start(t, devcluster.Config{Shards: shards, Window: shortWindow, Flags: []string{"--memory", "256MiB"}})
	away, stayed := c.Nodes()[2], c.Nodes()[:2]
	metric := func(name string) (sum float64) {
		for _, node := range stayed {
			_, values := scrape(t, http.DefaultClient, node, "")
			sum += values["waybill_"+name]
		}
		return sum
	}
	archive := t.TempDir()
	following := begin(t, nil, "backup", "--follow", "--to", archive, c.addr())
	following.says("saved")
	require.NoError(t, following.cmd.Process.Signal(syscall.SIGSTOP))
	away.Kill()

	texts, hub := map[string]string{}, c.consumer()
	for i := range parcels {
		texts[fmt.Sprint("parcel/", i)] = rand.Text() + strings.Repeat("x", textSize)
	}
	writeAll := func(op func(text string) client.Op) {
		var writers errgroup.Group
		writers.SetLimit(32)
		for key, text := range texts {
			writers.Go(func() error { _, err := hub.Write(t.Context(), key, op(text)); return err })
		}
		require.NoError(t, writers.Wait())
	}
	writeAll(func(text string) client.Op { return client.Append("history", text) })
	time.Sleep(2 * clocksDiffer)
	beforeErasure := time.Now().Add(-clocksDiffer)
	writeAll(func(string) client.Op { return client.Delete("history") })
	for _, node := range stayed {
		lent, err := filepath.Glob(filepath.Join(node.Dir, "data/long-log/*.texts"))
		require.NoError(t, err)
		require.NotEmpty(t, lent)
	}

	c.restart(away)
	require.Zero(t, metric("snapshots_sent_total"))
	require.Positive(t, metric("long_log_replayed_bytes_total"))
	require.True(t, maps.Equal(texts, c.appendedTexts()), "the changes differ")

	require.NoError(t, following.cmd.Process.Signal(syscall.SIGCONT))
	awaitCut(t, nil, archive, time.Now())
	require.Zero(t, metric("long_log_damaged_reads_total"))
	earlier := c.another(devcluster.Config{Nodes: 1, Shards: shards})
	begin(t, nil, "restore", "--from", archive, "--at", beforeErasure.Format(time.RFC3339Nano), earlier.addr()).succeeds()
	reader := earlier.consumer()
	for key, text := range texts {
		page, err := reader.History(t.Context(), key, "history", 0, 0)
		require.NoError(t, err)
		require.True(t, len(page.Events) == 1 && page.Events[0].Event == text, key)
	}
}
