package outbox_test

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

var (
	kills = flag.Int("kills", 40, "how often TestKilledAtRandomPoints kills a scanner")
	seed  = flag.Uint64("seed", 1, "the seed that draws the points")
)

const (
	scanners = 4
	// A scanner stays away past the window after one life in so many.
	livesPerAbsence = 10
	nodeKillEvery   = 10 * time.Second
)

// device is one scanner through all its lives, and what those have reported.
type device struct {
	plan
	random  *rand.Rand
	reports []report
}

// TestKilledAtRandomPoints kills scanners and keeps them offline past the window,
// while nodes are killed too. Every write must be in the cluster once and in
// order, and the application must have been given its true result.
func TestKilledAtRandomPoints(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, devcluster.Config{})
	var devices []*device
	var scanning, killing errgroup.Group
	for i := range scanners {
		d := &device{random: rand.New(rand.NewPCG(*seed, uint64(i)))}
		d.plan = plan{Name: fmt.Sprint("scanner-", i), Path: filepath.Join(t.TempDir(), "outbox.db"), Addrs: cluster.Addresses()}
		devices = append(devices, d)
		scanning.Go(func() error { return d.liveAll(i, (*kills+i)/scanners) })
	}
	ctx, stop := context.WithCancel(t.Context())
	nodeKills := 0
	killing.Go(func() error { return killNodes(ctx, cluster, &nodeKills) })
	err := scanning.Wait()
	stop()
	require.NoError(t, killing.Wait())
	require.NoError(t, err)

	reader := dial(t, client.Config{Name: "auditor", Addrs: cluster.Addresses()})
	writes, heard := uint64(0), map[string]int{}
	for _, d := range devices {
		writes += d.check(t, reader)
		for _, r := range d.reports {
			heard[r.Heard]++
		}
	}
	found, reissued := heard[api.Outcome_APPLIED.String()], heard[api.Cause_NEVER_ARRIVED.String()]
	t.Logf("%d scanners and %d nodes killed, %d writes; past the window, APPLIED heard %d times, and NEVER_ARRIVED %d times",
		*kills, nodeKills, writes, found, reissued)
	require.Positive(t, reissued, "no expired write was issued again")
	require.Positive(t, found, "no expired write was found to have applied")
}

func killNodes(ctx context.Context, cluster *devcluster.Cluster, count *int) error {
	for wait := time.Second; ; wait = nodeKillEvery {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(wait):
		}
		nodes := cluster.Nodes()
		if err := nodes[*count%len(nodes)].Restart(); err != nil {
			return err
		}
		*count++
		if err := cluster.WaitReady(context.WithoutCancel(ctx)); err != nil {
			return err
		}
	}
}

// liveAll runs so many lives that end in a kill, and one that delivers the rest.
func (d *device) liveAll(index, lives int) error {
	for life := range lives {
		p := d.plan
		p.Death = []death{atAnyTime, atAnyTime, atAnyTime, beforeSend, beforeAnswer, beforeForget}[d.random.IntN(6)]
		p.Count, p.After = 1+d.random.Int32N(12), time.Duration(d.random.Int64N(int64(200*time.Millisecond)))
		switch life % livesPerAbsence {
		case 3:
			// Both kinds of write in doubt must be left to expire. The first
			// sends of a life may be copies of writes that have arrived.
			p.Count += parcels
			p.Death = []death{beforeSend, beforeAnswer}[(index+life/livesPerAbsence)%2]
		case 4:
			p.Death, p.Offline = atAnyTime, true
		case 5:
			time.Sleep(pastWindow)
		}
		if err := d.live(p); err != nil {
			return err
		}
	}
	last := d.plan
	last.Death = never
	return d.live(last)
}

func (d *device) live(p plan) error {
	encoded, err := json.Marshal(p)
	if err != nil {
		return err
	}
	var stdout, stderr bytes.Buffer
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), planVariable+"="+string(encoded), "GOMAXPROCS=2")
	command.Stdout, command.Stderr = &stdout, &stderr
	err = command.Run()
	killed := command.ProcessState != nil && command.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL
	if stderr.Len() > 0 || p.Death == never && err != nil || p.Death != never && !killed {
		return fmt.Errorf("%+v ended with %v: %s", p, err, &stderr)
	}
	for lines := json.NewDecoder(&stdout); lines.More(); {
		var r report
		if err := lines.Decode(&r); err != nil {
			return err
		}
		d.reports = append(d.reports, r)
	}
	return nil
}

// check compares the reports and the cluster with the writes, and returns their number.
func (d *device) check(t *testing.T, reader *client.Client) (last uint64) {
	results := map[uint64]report{}
	for _, r := range d.reports {
		last = max(last, r.Queued, r.Number)
		if r.Number == 0 {
			continue
		}
		if earlier, ok := results[r.Number]; ok {
			require.Equal(t, earlier, r, "%s was given two results for one write", d.Name)
		}
		results[r.Number] = r
	}
	byKey := map[string][]uint64{}
	for number := uint64(1); number <= last; number++ {
		key := scan(d.Name, number).Key
		byKey[key] = append(byKey[key], number)
	}
	for key, numbers := range byKey {
		events := historyOf(t, reader, key)
		require.Equal(t, len(numbers), len(events), "the events of %s", key)
		var total int64
		for i, number := range numbers {
			total += int64(number)
			event := events[i]
			require.Equal(t, fmt.Sprint(number), event.Event, "position %d of %s", event.Position, key)
			truth := report{Number: number, Client: event.Client, Seq: event.Seq, Total: total, Position: event.Position}
			require.Equal(t, truth, results[number], key)
		}
		record, err := reader.Get(patient(t), key)
		require.NoError(t, err)
		require.Equal(t, total, record.Counters["cod_cents"], key)
	}
	return last
}

func historyOf(t *testing.T, reader *client.Client, key string) (events []*api.Event) {
	for from := uint64(1); from != 0; {
		page, err := reader.History(patient(t), key, "history", from, api.MaxPageEvents)
		require.NoError(t, err)
		events, from = append(events, page.Events...), page.Next
	}
	return events
}
