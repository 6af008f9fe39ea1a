package test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// shortWindow keeps the wait for a restore's fence to three seconds.
const shortWindow = 30 * time.Second

// longWindow is for a test that sends an id again after a restore or a recovery, which can outlast
// shortWindow on a busy machine. Its fence is 8 s away.
const longWindow = 105 * time.Second

// another starts a second cluster for a test.
func (c cluster) another(config devcluster.Config) cluster {
	config.Dir, config.Binary = cmp.Or(config.Dir, c.t.TempDir()), binary
	running, err := devcluster.Start(c.t.Context(), config)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, running.Close()) })
	return cluster{Cluster: running, t: c.t, lastSeq: new(uint64)}
}

func (c cluster) addr() string { return "--addr=" + strings.Join(c.Addresses(), ",") }

// A verb is one run of the program.
type verb struct {
	t   *testing.T
	cmd *exec.Cmd

	mu     sync.Mutex
	output bytes.Buffer
}

func begin(t *testing.T, env []string, args ...string) *verb {
	ctx, cancel := context.WithTimeout(t.Context(), 3*patience)
	v := &verb{t: t, cmd: exec.CommandContext(ctx, binary, args...)}
	// Most tests compare a restored cluster with its source, which runs on.
	v.cmd.Env, v.cmd.Stdout, v.cmd.Stderr = slices.Concat(os.Environ(), []string{"WAYBILL_BESIDE_OLD=true"}, env), v, v
	require.NoError(t, v.cmd.Start())
	t.Cleanup(func() {
		cancel()
		if _ = v.cmd.Wait(); t.Failed() {
			t.Logf("%v:\n%s", args, v)
		}
	})
	return v
}

func (v *verb) Write(p []byte) (int, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.output.Write(p)
}

func (v *verb) String() string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.output.String()
}

func (v *verb) succeeds() string {
	v.t.Helper()
	require.NoError(v.t, v.cmd.Wait(), "%v", v.cmd.Args)
	return v.String()
}

func (v *verb) fails(saying string) string {
	v.t.Helper()
	require.Error(v.t, v.cmd.Wait(), "%v", v.cmd.Args)
	require.Contains(v.t, v.String(), saying)
	return v.String()
}

func (v *verb) says(text string) {
	v.t.Helper()
	require.Eventually(v.t, func() bool { return strings.Contains(v.String(), text) }, patience, 5*time.Millisecond, text)
}

func (v *verb) kill() {
	_ = v.cmd.Process.Kill()
	_ = v.cmd.Wait()
}

func cutIn(t *testing.T, output string) time.Time {
	cut, err := time.Parse(time.RFC3339Nano, regexp.MustCompile(`as of (\S+)`).FindStringSubmatch(output)[1])
	require.NoError(t, err)
	return cut
}

type exportedRecord struct {
	Key                         string
	Counters, States, Histories map[string]string
}

func (c cluster) export(flags ...string) map[string]exportedRecord {
	c.t.Helper()
	output, err := exec.Command(binary, append([]string{"export", c.addr()}, flags...)...).Output()
	require.NoError(c.t, err)
	records := map[string]exportedRecord{}
	for line := range bytes.Lines(output) {
		var r exportedRecord
		require.NoError(c.t, json.Unmarshal(line, &r))
		require.Empty(c.t, records[r.Key].Key, "exported twice")
		records[r.Key] = r
	}
	return records
}

// runLoad plays the standard load until stop is called, which returns every write that it made.
func (c cluster) runLoad(shapes ...func(*load.Config)) (stop func() []*trace.Exchange) {
	const rate = 1000
	config := load.Standard(rate, 10*patience)
	stopping, started := make(chan struct{}), make(chan struct{})
	config.Addrs, config.TraceDir, config.Stop = c.Addresses(), c.t.TempDir(), stopping
	config.Scanners, config.Hubs, config.Counters, config.Warmup = 60, 10, 500, 0
	for _, shape := range shapes {
		shape(&config)
	}
	config.OnStart = func(time.Time) { close(started) }
	ctx, cancel := context.WithCancel(c.t.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		_, _ = load.Run(ctx, config) // It is cut off, with its cluster. Only its trace counts.
	}()
	c.t.Cleanup(func() { cancel(); <-ended })
	<-started
	return func() []*trace.Exchange {
		cancel()
		<-ended
		return writesIn(c.t, config.TraceDir)
	}
}

func writesIn(t *testing.T, dir string) (writes []*trace.Exchange) {
	paths, err := trace.Find(dir)
	require.NoError(t, err)
	for _, path := range paths {
		r, err := trace.Open(path)
		require.NoError(t, err)
		for item, err := r.Next(); err != io.EOF; item, err = r.Next() {
			require.NoError(t, err)
			if x := item.Exchange; x != nil && x.Kind == trace.Call && x.Request.GetWrite() != nil {
				writes = append(writes, x)
			}
		}
		require.NoError(t, r.Close())
	}
	return writes
}

// auditRestored retries every write of the old cluster. Those acknowledged before kept must be there, and
// none that was sent after gone. The records must then be the sum of the writes that are said to be there.
func (c cluster) auditRestored(writes []*trace.Exchange, kept, gone time.Time) {
	c.auditRecovered(writes, kept, gone, time.Time{}, "")
}

// auditRecovered also lets a write that was sent before a forced recovery ended be called lost, if it need not be there.
// So may one that the recovery has listed as in doubt, whose effect must be there.
func (c cluster) auditRecovered(writes []*trace.Exchange, kept, gone, recovered time.Time, listed string) {
	t := c.t
	library, err := client.Dial(t.Context(), client.Config{Name: "auditor", Addrs: c.Addresses()})
	require.NoError(t, err)
	defer library.Close()
	results := make([][]*api.Result, len(writes))
	var requests errgroup.Group
	requests.SetLimit(200)
	for i, x := range writes {
		requests.Go(func() error {
			w, original := x.Request.GetWrite(), x.Response.GetAnswer()
			id := client.ID{Client: w.Client, Seq: w.Seq, Key: w.Key}
			receipt, err := library.Retry(t.Context(), client.SavedWrite{ID: id, After: w.After, Ops: w.Ops})
			// A trace keeps only a digest of each event, so a recorded id takes the retry for other content.
			if refusal, ok := errors.AsType[*client.RefusedError](err); ok && refusal.Cause == api.Cause_ID_REUSED && len(w.Ops) > 1 {
				receipt, err = library.Outcome(t.Context(), id)
			}
			results[i] = receipt.Results
			acknowledged := original.GetOutcome() == api.Outcome_APPLIED
			refusal, refused := errors.AsType[*client.RefusedError](err)
			calledLost := refused && refusal.Cause == api.Cause_LOST && x.Sent.Before(recovered)
			switch {
			case calledLost && isInDoubt(listed, w.Client, w.Seq) && acknowledged:
				results[i] = original.Results
			case calledLost && isInDoubt(listed, w.Client, w.Seq):
				results[i], err = findPositions(t.Context(), library, w)
				return err
			case err != nil && !errors.Is(err, client.ErrNotApplied) && !calledLost:
				return fmt.Errorf("%v: %w", x, err)
			case err != nil && acknowledged && x.Received.Before(kept):
				return fmt.Errorf("lost: %v", x)
			case err == nil && (original.GetOutcome() == api.Outcome_NOT_APPLIED || x.Sent.After(gone)):
				return fmt.Errorf("applied, and should not be: %v", x)
			case err == nil && acknowledged && !slices.EqualFunc(original.Results, receipt.Results, (*api.Result).EqualVT):
				return fmt.Errorf("another result, %v: %v", receipt.Results, x)
			}
			return nil
		})
	}
	require.NoError(t, requests.Wait())

	type field struct{ key, name string }
	totals, events := map[field]int64{}, map[field]map[uint64]*api.WriteRequest{}
	there := 0
	for i, x := range writes {
		w := x.Request.GetWrite()
		for j, result := range results[i] {
			if add := w.Ops[j].GetAdd(); add != nil {
				totals[field{w.Key, add.Field}] += add.Amount
			} else if event := w.Ops[j].GetAppend(); event != nil {
				f := field{w.Key, event.Field}
				if totals[f]++; events[f] == nil {
					events[f] = map[uint64]*api.WriteRequest{}
				}
				events[f][result.GetPosition()] = w
			}
		}
		there += min(len(results[i]), 1)
	}
	found := 0
	for key, r := range c.export() {
		for _, fields := range []map[string]string{r.Counters, r.Histories} {
			for name, value := range fields {
				if !strings.HasPrefix(key, "outbox/") {
					require.Equal(t, fmt.Sprint(totals[field{key, name}]), value, key)
					found++
				}
			}
		}
	}
	require.Len(t, totals, found)
	for f, history := range events {
		requests.Go(func() error {
			page, err := library.History(t.Context(), f.key, f.name, 1, 0)
			if err != nil || len(page.Events) != len(history) {
				return errors.Join(fmt.Errorf("%v has %v", f, page), err)
			}
			for _, e := range page.Events {
				w := history[e.Position]
				wrote := func(op *api.Op) bool { return trace.Digest(op.GetAppend().GetEvent()) == trace.Digest(e.Event) }
				if w.GetClient() != e.Client || w.GetSeq() != e.Seq || !slices.ContainsFunc(w.Ops, wrote) {
					return fmt.Errorf("%v has %v", f, e)
				}
			}
			return nil
		})
	}
	require.NoError(t, requests.Wait())
	t.Logf("%d of %d writes are in the restored cluster", there, len(writes))
	require.Positive(t, there)
	require.Less(t, there, len(writes))
}

// findPositions stands in for the results of a write that nobody was told of.
func findPositions(ctx context.Context, library *client.Client, w *api.WriteRequest) ([]*api.Result, error) {
	results := make([]*api.Result, len(w.Ops))
	for i, op := range w.Ops {
		if op.GetAppend() == nil {
			continue
		}
		page, err := library.History(ctx, w.Key, op.GetAppend().Field, 1, 0)
		if err != nil {
			return nil, err
		}
		for _, e := range page.Events {
			if e.Client == w.Client && e.Seq == w.Seq {
				results[i] = &api.Result{Result: &api.Result_Position{Position: e.Position}}
			}
		}
	}
	return results, nil
}

func (c cluster) destroy() {
	for _, node := range c.Nodes() {
		node.Kill()
	}
}

func TestRestoreHasEveryAcknowledgedWriteOnce(t *testing.T) {
	const shards = 16
	old := start(t, devcluster.Config{Nodes: 4, Shards: shards, Window: shortWindow})
	fresh := old.another(devcluster.Config{Nodes: 5, Shards: shards, Window: shortWindow})
	stopLoad := old.runLoad()
	device := outbox.Config{Path: filepath.Join(t.TempDir(), "outbox"), Client: client.Config{Name: "scanner", Addrs: old.Addresses()}}
	box, err := outbox.Open(device)
	require.NoError(t, err)
	scans := 0
	scan := func(count int) (last uint64) {
		for range count {
			scans++
			last, err = box.Put(outbox.Write{Key: fmt.Sprint("outbox/", scans), Ops: []client.Op{client.Add("cod_cents", 4000)}})
			require.NoError(t, err)
		}
		return last
	}
	settle := func(first, last uint64) {
		for number := first; number <= last; number++ {
			result, err := box.Wait(t.Context(), number)
			require.NoError(t, errors.Join(err, result.Err))
		}
	}
	before := scan(200)
	settle(1, before)
	require.Eventually(t, func() bool { return len(old.export()) > 1500 }, patience, 100*time.Millisecond)

	// The owner is frozen first, so that the backup cannot end before the faults have come.
	archive, began := t.TempDir(), time.Now()
	owner, others := old.roles("outbox/1")
	old.freeze(owner)
	backup := begin(t, nil, "backup", "--to", archive, "--addr", others[0].Listen)
	move := begin(t, nil, "shard", "move", "3", "--addr", others[0].Listen, "--to", others[2].Name+","+others[1].Name+","+others[0].Name)
	scan(100)
	owner.Kill()
	move.succeeds()
	backup.succeeds()
	ended := time.Now()

	// These are applied and acknowledged after the cut, and so lost. The last are in flight when the cluster goes.
	lastLost := scan(100)
	settle(before+1, lastLost)
	scan(50)
	old.destroy()
	last := scan(50)
	writes := stopLoad()
	require.NoError(t, box.Close())
	device.Client.Addrs = fresh.Addresses()

	begin(t, nil, "backup", "verify", "--from", archive).succeeds()
	restore := begin(t, nil, "restore", "--from", archive, fresh.addr())
	restore.says("all shards are whole")
	box, err = outbox.Open(device)
	require.NoError(t, err)
	defer box.Close()
	status, err := box.Status()
	require.NoError(t, err)
	var unsettled []uint64
	results, err := box.Results(t.Context(), int(last))
	require.NoError(t, err)
	for number := lastLost + 1; number <= last; number++ {
		if !slices.ContainsFunc(results, func(r outbox.Result) bool { return r.Number == number }) {
			unsettled = append(unsettled, number)
		}
	}
	require.GreaterOrEqual(t, status.Unsettled, 50)
	restore.succeeds()
	settle(lastLost+1, last)

	records := fresh.export("--prefix=outbox/")
	for r := range maps.Values(records) {
		require.Equal(t, "4000", r.Counters["cod_cents"], r.Key)
	}
	for number := uint64(1); number <= last; number++ {
		if number <= before || slices.Contains(unsettled, number) {
			require.Contains(t, records, fmt.Sprint("outbox/", number))
		}
	}
	fresh.auditRestored(writes, began, ended.Add(time.Second))

	// It is an ordinary cluster now: it outlasts a restart, and can be backed up itself.
	fresh.restart(fresh.Nodes()...)
	w, original := fresh.collect(fresh.Node("n1"), "parcel/new")
	again, third := t.TempDir(), old.another(devcluster.Config{Nodes: 1, Shards: shards})
	require.NotEmpty(t, begin(t, nil, "backup", "--to", again, fresh.addr()).succeeds())
	begin(t, nil, "restore", "--from", again, third.addr()).succeeds()
	third.requireOriginal(third.Node("n1"), w, original)
	require.Equal(t, fresh.export(), third.export())
}
