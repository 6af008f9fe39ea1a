package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

type exportedCut struct {
	records map[string]exportedRecord
	// These are the amounts that follow-ups would add, by key.
	queued, refused map[string]int64
}

func exportCut(t *testing.T, flags ...string) exportedCut {
	t.Helper()
	var complaint bytes.Buffer
	export := exec.Command(binary, append([]string{"export"}, flags...)...)
	export.Stderr = &complaint
	output, err := export.Output()
	require.NoError(t, err, "%s", &complaint)
	cut := exportedCut{map[string]exportedRecord{}, map[string]int64{}, map[string]int64{}}
	count := func(into map[string]int64, text []byte) {
		var listed api.RefusedFollowUp
		require.NoError(t, protojson.Unmarshal(text, &listed))
		require.NotZero(t, listed.Seq)
		into[listed.FollowUp.Key] += listed.FollowUp.Ops[0].GetAdd().Amount
	}
	for text := range bytes.Lines(output) {
		var line struct {
			exportedRecord
			Queued, Refused json.RawMessage
		}
		switch require.NoError(t, json.Unmarshal(text, &line)); {
		case line.Queued != nil:
			count(cut.queued, line.Queued)
		case line.Refused != nil:
			count(cut.refused, line.Refused)
		default:
			require.NotContains(t, cut.records, line.Key)
			cut.records[line.Key] = line.exportedRecord
		}
	}
	return cut
}

func TestCashReconcilesInAnExportOfAnyMoment(t *testing.T) {
	const drivers, moments = 20, 12
	c, dir := start(t, devcluster.Config{Window: shortWindow}), t.TempDir()
	begin(t, nil, "backup", "--follow", "--to", dir, "--interval=200ms", "--images-every=1s", c.addr()).says("saved")
	library, err := client.Dial(t.Context(), client.Config{Name: "scanner", Addrs: c.Addresses()})
	require.NoError(t, err)
	cash := func(cents int64) []client.Op { return []client.Op{client.Add("cents", cents)} }
	_, err = library.Write(t.Context(), "safe", cash(math.MaxInt64)...)
	require.NoError(t, err)
	_, err = library.WriteThen(t.Context(), "till", cash(7), client.Then("safe", cash(7)...))
	require.NoError(t, err)

	began := time.Now()
	var writers sync.WaitGroup
	var stop atomic.Bool
	acknowledged := make([]int64, drivers)
	for i := range drivers {
		writers.Go(func() {
			for n := int64(1); !stop.Load(); n++ {
				if _, err := library.WriteThen(t.Context(), fmt.Sprintf("parcel/%d/%d", i, n%50), cash(n), client.Then(fmt.Sprint("driver/", i), cash(n)...)); err != nil {
					t.Error(err)
					return
				}
				acknowledged[i] += n
			}
		})
	}
	c.restart(c.Node("n2"))
	awaitCut(t, nil, dir, time.Now().Add(time.Second))
	span := time.Since(began)
	stop.Store(true)
	writers.Wait()
	require.NoError(t, library.Close())
	awaitCut(t, nil, dir, time.Now().Add(clocksDiffer))
	c.destroy()

	reconcile := func(flags ...string) (cut exportedCut, collected []int64) {
		cut, collected = exportCut(t, append(flags, "--from", dir)...), make([]int64, drivers)
		cents := func(key string) int64 {
			n, _ := strconv.ParseInt(cut.records[key].Counters["cents"], 10, 64)
			return n
		}
		for i := range drivers {
			for n := range 50 {
				collected[i] += cents(fmt.Sprintf("parcel/%d/%d", i, n))
			}
			driver := fmt.Sprint("driver/", i)
			require.Equal(t, collected[i], cents(driver)+cut.queued[driver], "%s, with %v", driver, flags)
		}
		return cut, collected
	}
	underWay := 0
	for i := range time.Duration(moments) {
		cut, _ := reconcile("--at", began.Add(span*(i+1)/moments).Format(time.RFC3339Nano))
		underWay += len(cut.queued)
	}
	require.Positive(t, underWay, "no moment had a follow-up on its way")
	cut, collected := reconcile()
	require.Equal(t, acknowledged, collected)
	require.Equal(t, map[string]int64{"safe": 7}, cut.refused)
	till := exportCut(t, "--from", dir, "--prefix=till")
	require.Equal(t, []string{"till"}, slices.Collect(maps.Keys(till.records)))
	require.Empty(t, till.refused)
	begin(t, nil, "export", "--from", dir, "--at", began.Add(-time.Hour).Format(time.RFC3339)).fails("no backup holds")
	begin(t, nil, "export", "--at", began.Format(time.RFC3339)).fails("--at needs --from")
}
