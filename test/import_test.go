package test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// exportedLines returns those of an export with events, sorted.
func exportedLines(t *testing.T, flags ...string) []string {
	t.Helper()
	return slices.Sorted(strings.Lines(exportedText(t, flags...)))
}

func exportedText(t *testing.T, flags ...string) string {
	t.Helper()
	var complaint bytes.Buffer
	export := exec.CommandContext(t.Context(), binary, append([]string{"export", "--events"}, flags...)...)
	export.Stderr = &complaint
	output, err := export.Output()
	require.NoError(t, err, "%s", &complaint)
	return string(output)
}

func fileWith(t *testing.T, lines ...string) string {
	name := filepath.Join(t.TempDir(), "records")
	require.NoError(t, os.WriteFile(name, []byte(strings.Join(lines, "")), 0o600))
	return name
}

const parcelDeadline = 7000000000123456

// parcelLine is a record as an export prints it. It has so many events, from position 3 on.
func parcelLine(key string, events int) string {
	var listed []string
	for i := range events {
		listed = append(listed, fmt.Sprintf(`{"position":"%d","event":"scan %d of %s","client":"scanner-%d","seq":"%d"}`, 3+i, i, key, i%7, 1_700_000_000_000_000+i))
	}
	return fmt.Sprintf(`{"key":%q,"counters":{"cents":"4000"},"states":{"state":"out"},"histories":{"history":"%d"},"expiresAt":"%d","events":{"history":{"events":[%s]}}}`+"\n",
		key, 2+events, parcelDeadline, strings.Join(listed, ","))
}

// importPartly stops an import after some requests, as a kill would.
func (c cluster) importPartly(lines []string, requests int64) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	var left atomic.Int64
	left.Store(requests)
	web := &http.Client{Transport: &http.Transport{Proxy: func(request *http.Request) (*url.URL, error) {
		if strings.HasSuffix(request.URL.Path, feed.ImportPath) && left.Add(-1) < 0 {
			cancel()
		}
		return nil, ctx.Err() // There is no proxy. This hook only sees each request before it is sent.
	}}}
	config := backup.ImportConfig{File: strings.NewReader(strings.Join(lines, "")), Say: func(string) {}}
	_, err := backup.Import(ctx, &admin.Client{Addr: strings.Join(c.Addresses(), ","), HTTP: web}, config)
	require.ErrorContains(c.t, err, "incomplete")
}

// requireImportedDeadlines demands that so many records were each created once, with the file's very deadline.
// A read can't show that, as any stall of the nodes puts deadlines off.
func requireImportedDeadlines(t *testing.T, library *client.Client, prefix string, records int) {
	t.Helper()
	created := map[string]bool{}
	for page, err := range library.Changes(t.Context(), client.ChangeOptions{Prefix: prefix}) {
		require.NoError(t, err)
		for _, change := range page.Changes {
			if change.Kind == api.Change_RECORD {
				require.False(t, created[change.Key], "%s was created twice", change.Key)
				require.EqualValues(t, parcelDeadline, change.Record.GetExpiresAt(), change.Key)
				created[change.Key] = true
			}
		}
	}
	require.Len(t, created, records)
}

func TestAnImportFinishesAHistoryThatItHadBegun(t *testing.T) {
	const events = 20_000
	c := start(t, devcluster.Config{Shards: 1})
	library, lines := c.library("scanner"), []string{parcelLine("gone", 1), parcelLine("held", 1), parcelLine("long", events)}
	_, err := library.Write(t.Context(), "held", client.Add("cents", 1))
	require.NoError(t, err)
	began := time.Now()
	c.importPartly(lines, 5)

	begun := c.record(c.Node("n1"), "long")
	length, _ := strconv.Atoi(begun.Histories["history"])
	require.True(t, 2 < length && length < 2+events, "%+v", begun)
	requireImportedDeadlines(t, library, "long", 1)
	require.GreaterOrEqual(t, begun.ExpiresAt, uint64(parcelDeadline))
	require.LessOrEqual(t, begun.ExpiresAt, uint64(parcelDeadline+time.Since(began).Microseconds()))
	// An append would take the position of an event that is yet to come. All else may go on.
	_, err = library.Write(t.Context(), "long", client.Append("history", "too early"))
	require.ErrorContains(t, err, "the import of the history history is not finished")
	_, err = library.Write(t.Context(), "long", client.Add("cents", 1))
	require.NoError(t, err)
	_, err = library.Write(t.Context(), "gone", client.Delete("cents"), client.Delete("state"), client.Delete("history"))
	require.NoError(t, err)
	for _, node := range c.Nodes() {
		node.Kill()
	}
	c.restart(c.Nodes()...)

	file := fileWith(t, lines...)
	said := begin(t, nil, "import", file, c.addr()).succeeds()
	require.Contains(t, said, "created 2 records, 2 of them in an earlier run\nleft out 1 records whose keys were taken")
	require.Contains(t, said, "not of one moment")
	// The outage may have put the deadline off, but by no more than the time that has passed.
	deadline := c.record(c.Node("n1"), "long").ExpiresAt
	require.GreaterOrEqual(t, deadline, begun.ExpiresAt)
	require.LessOrEqual(t, deadline, begun.ExpiresAt+uint64(time.Since(began).Microseconds()))
	long := strings.Replace(lines[2], fmt.Sprint(parcelDeadline), fmt.Sprint(deadline), 1)
	want := []string{`{"key":"held","counters":{"cents":"1"}}` + "\n", strings.Replace(long, "4000", "4001", 1)}
	// With each event on a line of its own, a failure shows which one differs.
	spread := func(lines []string) string { return strings.ReplaceAll(strings.Join(lines, ""), "},{", "},\n{") }
	require.Equal(t, spread(want), spread(exportedLines(t, c.addr())))
	receipt, err := library.Write(t.Context(), "long", client.Append("history", "in time"))
	require.NoError(t, err)
	require.EqualValues(t, 3+events, receipt.Results[0].GetPosition())

	// Under another label the file is new, so it creates the deleted record again.
	said = begin(t, nil, "import", file, "--label=again", c.addr()).succeeds()
	require.Contains(t, said, `line 2: "held" exists already`)
	require.Contains(t, said, "created 1 records\nleft out 2 records")
	require.Equal(t, lines[:1], exportedLines(t, c.addr(), "--prefix=gone"))

	var kinds []string
	for page, err := range library.Changes(t.Context(), client.ChangeOptions{Prefix: "gone"}) {
		require.NoError(t, err)
		for _, change := range page.Changes {
			kinds = append(kinds, fmt.Sprint(change.Kind, " ", change.Record.GetCounters()["cents"], " ", len(change.Ops), " ", change.Client == "scanner-0"))
		}
	}
	created := []string{"RECORD 4000 0 false", "WRITE 0 1 true"}
	require.Equal(t, slices.Concat(created, []string{"WRITE 0 3 false"}, created), kinds)
}

func TestAnImportOutlastsKillsUnderLoad(t *testing.T) {
	c := start(t, devcluster.Config{})
	var lines []string
	for i := range 6000 {
		lines = append(lines, parcelLine(fmt.Sprint("imported/", i), 1+i%4+4000*max(0, i-5996)))
	}
	file, library, collected := fileWith(t, lines...), c.library("scanner"), make([]int64, 32)
	stopLoad := repeatedly(len(collected), func(worker int) {
		receipt, err := library.Write(t.Context(), fmt.Sprint("live/", worker), client.Add("cents", 1), client.Append("history", "scanned"))
		if collected[worker]++; err != nil || receipt.Results[0].GetTotal() != collected[worker] {
			t.Errorf("write %d of a scanner: %v, %v", collected[worker], receipt.Results, err)
		}
	})
	defer stopLoad()
	began := time.Now()
	c.importPartly(lines, 30)
	require.NotEmpty(t, exportedLines(t, c.addr(), "--prefix=imported/"))
	killed := begin(t, nil, "import", file, c.addr())
	killed.says("not of one moment") // It has read the file, and now sends.
	racers := []*verb{begin(t, nil, "import", file, c.addr()), begin(t, nil, "import", file, c.addr())}
	c.Node("n2").Kill()
	killed.kill()
	c.restart(c.Node("n2"))
	for _, racer := range racers {
		said := racer.succeeds()
		require.Contains(t, said, fmt.Sprintf("created %d records", len(lines)))
		require.NotContains(t, said, "left out")
	}
	exported := exportedLines(t, c.addr(), "--prefix=imported/")
	stopLoad()
	requireImportedDeadlines(t, library, "imported/", len(lines))
	require.Len(t, exported, len(lines))
	// If the nodes have stalled, that has put deadlines off, but by no more than the time that has passed.
	latest := parcelDeadline + time.Since(began).Microseconds()
	for i, want := range slices.Sorted(slices.Values(lines)) {
		var got struct {
			ExpiresAt int64 `json:",string"`
		}
		require.NoError(t, json.Unmarshal([]byte(exported[i]), &got))
		require.True(t, parcelDeadline <= got.ExpiresAt && got.ExpiresAt <= latest, "the deadline in %.200s", exported[i])
		require.Equal(t, strings.Replace(want, fmt.Sprint(parcelDeadline), fmt.Sprint(got.ExpiresAt), 1), exported[i])
	}
}

// Each write moves cash from a till to a driver, by a follow-up or by a part. So in a whole cut they add up to nothing.
func TestAnImportFinishesWhatACutHasQueued(t *testing.T) {
	old, dir := start(t, devcluster.Config{}), t.TempDir()
	fresh := old.another(devcluster.Config{Nodes: 1, Shards: 3})
	begin(t, nil, "backup", "--follow", "--to", dir, "--interval=200ms", old.addr()).says("saved")
	library := old.library("scanner")
	stop := repeatedly(16, func(worker int) {
		till, driver := fmt.Sprint("till/", worker), fmt.Sprint("driver/", worker/2)
		out, in := []client.Op{client.Add("cents", -7)}, []client.Op{client.Add("cents", 7), client.Append("history", till)}
		var err error
		if worker%2 == 0 {
			_, err = library.WriteThen(t.Context(), till, out, client.Then(driver, in...))
		} else {
			_, err = library.WriteWith(t.Context(), till, out, []client.Part{client.With(driver, in...)})
		}
		if err != nil {
			t.Error(err)
		}
	})
	var cut string
	require.Eventually(t, func() bool {
		cut = exportedText(t, "--from", dir)
		return strings.Contains(cut, `"lock":{}`) && strings.Count(cut, `"queued"`) > strings.Count(cut, `"lock":{}`)
	}, patience, 100*time.Millisecond, "no cut has both a follow-up and a commit queued")
	stop()

	lines := slices.Collect(strings.Lines(cut))
	begin(t, nil, "import", fileWith(t, lines[:len(lines)-2]...), fresh.addr()).fails("it is incomplete")
	begin(t, nil, "import", fileWith(t, lines[1:]...), fresh.addr()).fails("only the export of a cut")
	require.Empty(t, exportedLines(t, fresh.addr()))
	// The same cut in another order must not add its follow-ups again.
	slices.Reverse(lines[1 : len(lines)-1])
	for _, file := range []string{fileWith(t, cut), fileWith(t, cut), fileWith(t, lines...)} {
		require.NotContains(t, begin(t, nil, "import", file, fresh.addr()).succeeds(), "not of one moment")
		var sum int64
		for _, line := range exportedLines(t, fresh.addr()) {
			var r struct {
				Counters struct {
					Cents int64 `json:",string"`
				}
				Events struct {
					History struct{ Events []struct{ Client string } }
				}
			}
			require.NoError(t, json.Unmarshal([]byte(line), &r))
			sum += r.Counters.Cents
			require.Len(t, r.Events.History.Events, int(max(r.Counters.Cents, 0)/7))
			for _, event := range r.Events.History.Events {
				require.Equal(t, library.Identity(), event.Client)
			}
		}
		require.Zero(t, sum)
	}
}

// lateLine makes its line only when it is read, as a pipe from a running cluster does.
type lateLine func() string

func (l lateLine) Read(p []byte) (int, error) { return copy(p, l()), io.EOF }

func TestAnImportTakesAnEventFromAfterItBegan(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1})
	file := lateLine(func() string { // The other cluster is also a little ahead.
		return strings.Replace(parcelLine("a", 1), "1700000000000000", fmt.Sprint(c.now(c.Node("n1"))+300_000), 1)
	})
	result, err := backup.Import(t.Context(), &admin.Client{Addr: c.Addresses()[0]}, backup.ImportConfig{File: file, Say: func(string) {}})
	require.NoError(t, err)
	require.EqualValues(t, 1, result.Created)
}

func TestOnlyAnAdminImports(t *testing.T) {
	c, file := startSecuredWith(t, devcluster.Config{Nodes: 1}), fileWith(t, "key,cents\n1Z9,4000\n1Z8,1\n1Z9,2\n")
	node := c.Node("n1")
	begin(t, []string{"WAYBILL_CA=" + filepath.Join(c.KeysDir(), pki.CAFile), "WAYBILL_TOKEN=" + c.issue("hub", token.Write)},
		"import", file, "--addr", node.URL()).fails("needs the role admin")
	c.verb(node, "import", file).fails(`line 4: line 2 has the key "1Z9" too`)
	require.Contains(t, c.verb(node, "import", fileWith(t, "key,cents\n1Z9,4000\n")).succeeds(), "created 1 records")
	c.verb(node, "import", fileWith(t, strings.Replace(parcelLine("a", 1), `"1700000000000000"`, fmt.Sprint(api.MaxSeq), 1))).fails("later than the cluster's time")
}

// TestImportPage runs the commands of the page as they stand, but on free ports.
func TestImportPage(t *testing.T) {
	t.Parallel()
	ports, err := devcluster.ReservePorts(6)
	require.NoError(t, err)
	defer ports.Release()
	page, err := os.ReadFile("../docs/operators/import.md")
	require.NoError(t, err)
	text := fmt.Sprintf("```sh\ntrap 'kill $(jobs -p); wait' EXIT\n```\n%s", page)
	text = strings.NewReplacer("7400", fmt.Sprint(ports.First), "7500", fmt.Sprint(ports.First+30)).Replace(text)
	runPage(t, "", codeBlock.FindAllStringSubmatch(text, -1))
}
