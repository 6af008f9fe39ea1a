package test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"

	basics "github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// A sample is what an old release left of three clusters, each with the writes that it had answered.
const (
	stopped  = "stopped"
	killed   = "killed"
	backedUp = "backed-up"

	sampleWrites = "writes.json"
	// The driver gets follow-ups. The other two have deadlines, one far off and one within seconds of the end.
	sampleDriver, sampleKept, sampleDue = "driver/17", "parcel/kept", "parcel/due"
	keptFor                             = 9 * 365 * 24 * time.Hour
)

var (
	endings = []string{stopped, killed, backedUp}
	// Outcomes must outlast the years for which the samples are used.
	sampleShape = devcluster.Config{Nodes: 3, Shards: 4, Window: shortWindow, KeepOutcomes: keptFor}
)

type sampleWrite struct {
	Write  write
	Answer reply
}

// firstOfFormat2 stands for a format. Its program made no backups.
const firstOfFormat2 = "2-first"

func samplePath(format any) string { return fmt.Sprintf("testdata/format-%v.tar.xz", format) }

func endingsOf(format any) []string {
	if format == firstOfFormat2 {
		return []string{stopped, killed}
	}
	return endings
}

func unpackSample(t *testing.T, format any, ending string) (dir string, writes []sampleWrite) {
	dir = t.TempDir()
	output, err := exec.Command("tar", "-xf", samplePath(format), "-C", dir, ending).CombinedOutput()
	require.NoError(t, err, "%s", output)
	dir = filepath.Join(dir, ending)
	encoded, err := os.ReadFile(filepath.Join(dir, sampleWrites))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &writes))
	return dir, writes
}

func TestDataAndBackupsOfOlderFormatsOpenWhole(t *testing.T) {
	t.Parallel()
	formats := []any{firstOfFormat2}
	for format := basics.OldestFormat; format <= basics.NewestFormat; format++ {
		formats = append(formats, format)
	}
	for _, format := range formats {
		for _, ending := range endingsOf(format) {
			t.Run(fmt.Sprintf("%v/%s", format, ending), func(t *testing.T) {
				dir, writes := unpackSample(t, format, ending)
				config := sampleShape
				if ending != backedUp {
					config.Customize = func(_ int, spec *devcluster.Spec) { spec.Dir = filepath.Join(dir, spec.Name) }
				}
				c := start(t, config)
				if ending == backedUp {
					begin(t, nil, "restore", "--from", filepath.Join(dir, "backup"), c.addr()).succeeds()
					begin(t, nil, "backup", "verify", "--from", filepath.Join(dir, "backup")).succeeds()
					require.Subset(t, exportCut(t, "--from", filepath.Join(dir, "backup")).records, c.export())
				}
				number, _ := format.(basics.Format)
				if ending != backedUp {
					c.awaitFormat(max(number, basics.BaseFormat))
				}
				c.requireWhole(writes)
				if number >= 5 && ending != backedUp {
					c.requireCursorsGoOn(dir, writes)
				}

				// Old and new bytes now lie side by side, both before and after the upgrade is finalized.
				writeAndRestart := func() {
					for _, key := range []string{"parcel/0", "parcel/1", "parcel/2", sampleKept} {
						w, answer := c.collect(c.Node("n2"), key)
						writes = append(writes, sampleWrite{w, answer})
					}
					c.restart(c.Nodes()...)
					c.requireWhole(writes)
				}
				if ending != backedUp && number < basics.NewestFormat {
					writeAndRestart()
				}
				begin(t, nil, "upgrade", "finalize", c.addr()).succeeds()
				c.awaitFormat(basics.NewestFormat)
				writeAndRestart()
			})
		}
	}
}

func (c cluster) awaitFormat(format basics.Format) {
	operator := &admin.Client{Addr: c.Node("n1").URL()}
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		status, err := operator.Status(c.t.Context())
		require.NoError(t, err)
		require.Equal(t, format, status.Format)
	}, patience, 50*time.Millisecond)
}

// requireWhole sends the writes again, and then checks that all are there once.
func (c cluster) requireWhole(writes []sampleWrite) {
	t, n1 := c.t, c.Node("n1")
	events, driven := map[string][]string{}, 0
	for _, w := range writes {
		if again := c.write(n1, w.Write); again.Outcome != "EXPIRED" {
			require.Equal(t, w.Answer.Outcome, again.Outcome, "%+v: %+v", w, again)
			require.Equal(t, w.Answer.Results, again.Results)
		}
		outcome := c.settle(n1, outcomePath(w.Write), nil)
		require.Equal(t, w.Answer.Outcome, outcome.Outcome, "%+v: %+v", w, outcome)
		require.Equal(t, w.Answer.Results, outcome.Results)

		for _, o := range w.Write.Ops {
			if appended, ok := o["append"]; ok {
				events[w.Write.Key] = append(events[w.Write.Key], fmt.Sprint(appended["event"], " by ", w.Write.Client, " ", w.Write.Seq))
			}
			if _, ok := o["expire"]; ok && w.Write.Key == sampleKept {
				// Time in which the cluster did not run may put a deadline off, and nothing brings it forward.
				deadline := c.record(n1, sampleKept).ExpiresAt
				require.GreaterOrEqual(t, deadline, w.Write.Seq+uint64((keptFor-time.Second).Microseconds()))
				require.LessOrEqual(t, deadline, c.now(n1)+uint64((keptFor+time.Minute).Microseconds()))
			}
		}
		driven += 4000 * (len(w.Write.Then) + len(w.Write.With))
	}

	delete(events, sampleDue)
	for key, want := range events {
		var got []string
		for from := "1"; from != "" && from != "0"; {
			page := c.settle(n1, "/v1/history?field=history&key="+url.QueryEscape(key)+"&from="+from, nil)
			for _, e := range page.Events {
				got = append(got, e.Event+" by "+e.Client+" "+e.Seq)
			}
			from = page.Next
		}
		require.Equal(t, want, got, key)
		require.Equal(t, strconv.Itoa(4000*len(want)), c.record(n1, key).Counters["cod_cents"], key)
	}
	require.Equal(t, "picked_up", c.record(n1, "parcel/0").States["state"])

	operator := &admin.Client{Addr: n1.URL()}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		status, err := operator.Status(c.t.Context())
		require.NoError(t, err)
		require.Equal(t, sampleShape.Shards, status.ShardsOwned)
		require.Zero(t, status.FollowUps)
		require.Empty(t, c.record(n1, sampleDue).Counters, "its deadline has passed")
	}, patience, 100*time.Millisecond)
	held, _ := strconv.Atoi(c.record(n1, sampleDriver).Counters["cod_cents"]) // Format 2 has no follow-ups.
	require.Equal(t, driven, held)
}

func TestAStoreFromBeforeAnyReleaseIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	dir, _ := unpackSample(t, basics.OldestFormat, stopped)
	dir = filepath.Join(dir, "n1")
	marks, err := filepath.Glob(filepath.Join(dir, "data", "store", "waybill-format-4-*"))
	require.NoError(t, err)
	require.NoError(t, os.Rename(marks[0], strings.Replace(marks[0], "format-4", "format-2", 1)))
	before := contentOf(t, dir)
	begin(t, nil, "serve", "--name", "n1", "--dir", dir, "--listen", "127.0.95.1:13900", "--join", "127.0.95.2:13900").fails("Nothing was changed")
	require.Equal(t, before, contentOf(t, dir))
}
