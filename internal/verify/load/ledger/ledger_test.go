package ledger

import (
	"bytes"
	"compress/flate"
	"math/rand/v2"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

func newLedger(config Config) (*Ledger, *Findings, *rand.Rand) {
	config.Prefix, config.Parts, config.Shards, config.EventSize = "run", 1, 64, 100
	findings := &Findings{}
	return New(config, findings), findings, rand.New(rand.NewPCG(1, 2))
}

func total(t int64) []*api.Result { return []*api.Result{{Result: &api.Result_Total{Total: t}}} }

func scanned(w Write) []*api.Result {
	after := w.before.after(Scan)
	return []*api.Result{
		{Result: &api.Result_State{State: route[after.scans]}},
		{Result: &api.Result_Position{Position: uint64(after.events())}},
	}
}

func TestEventsAreTextThatBarelyCompresses(t *testing.T) {
	l, _, random := newLedger(Config{LiveParcels: 10})
	var plain, packed bytes.Buffer
	for range 1000 {
		event := string(l.event(nil, l.Begin(Scan, random)))
		require.Len(t, event, 100)
		require.True(t, utf8.ValidString(event))
		plain.WriteString(event)
	}
	w, _ := flate.NewWriter(&packed, flate.BestCompression)
	_, _ = w.Write(plain.Bytes())
	require.NoError(t, w.Close())
	assert.GreaterOrEqual(t, packed.Len(), plain.Len()*7/8)
}

func TestCountersFollowZipf(t *testing.T) {
	l, _, random := newLedger(Config{Counters: 100_000, Skew: 0.99})
	hits := map[uint32]float64{}
	for range 200_000 {
		hits[l.Pick(Count, random).index]++
	}
	assert.InEpsilon(t, 200_000/12.78, hits[0], 0.03) // The weights add up to 12.78.
	assert.InEpsilon(t, 9.77, hits[0]/hits[9], 0.1)
}

func TestHotCountersShareAShard(t *testing.T) {
	l, _, random := newLedger(Config{Counters: 1, HotCounters: 20})
	for range 100 {
		assert.Equal(t, api.ShardOf(HotKey("run"), 64), api.ShardOf(l.Key(l.Pick(Hot, random)), 64))
	}
}

func TestParcelsKeepArrivingAndPassSlowWritesOver(t *testing.T) {
	const live, scans = 1000, 100_000
	l, findings, random := newLedger(Config{LiveParcels: live})
	slow := l.Begin(Scan, random)
	for range scans {
		w := l.Begin(Scan, random)
		require.NotEqual(t, slow.Target, w.Target)
		l.Applied(w, client.ID{}, scanned(w))
	}
	count, _ := l.Parcels(random)
	assert.InDelta(t, scans/ScansPerParcel+live/2, count, live/4)
	assert.Zero(t, findings.Wrong().Count)
}

// Two open adds each claim to have come first. Neither answer is wrong alone,
// and the stored total is right.
func TestTotalsMustFitOneOrder(t *testing.T) {
	for _, right := range []bool{true, false} {
		l, findings, random := newLedger(Config{Counters: 1})
		a, b := l.Begin(Count, random), l.Begin(Count, random)
		l.Applied(b, client.ID{}, total(b.amount))
		if right {
			l.Applied(a, client.ID{}, total(b.amount+a.amount))
		} else {
			l.Applied(a, client.ID{}, total(a.amount))
		}
		require.Zero(t, findings.Wrong().Count)

		totals := l.Totals()
		totals.Stored[0] = a.amount + b.amount
		require.NoError(t, CheckTotals([]*Totals{totals}, findings))
		assert.Equal(t, right, findings.Wrong().Count == 0)
	}
}

func TestAddsMustApplyInIssueOrder(t *testing.T) {
	l, findings, random := newLedger(Config{Counters: 1})
	w := l.Begin(Count, random)
	var order Order
	l.CheckOrder(&order, w, client.ID{Seq: 20}, 0, total(200))
	l.CheckOrder(&order, w, client.ID{Seq: 10}, 0, total(100))
	assert.Zero(t, findings.Wrong().Count)
	l.CheckOrder(&order, w, client.ID{Seq: 30}, 0, total(50))
	assert.Equal(t, 1, findings.Wrong().ByCheck[WrongOrder])

	l.CheckOrder(&order, w, client.ID{Client: "second", Seq: 5}, 1, total(300))
	assert.Equal(t, 1, findings.Wrong().ByCheck[WrongOrder], "a new identity may have lower seqs")
	l.CheckOrder(&order, w, client.ID{Client: "third", Seq: 1}, 2, total(250))
	assert.Equal(t, 2, findings.Wrong().ByCheck[WrongOrder], "but it must keep the order")
}

func TestAReadMayShowAnOpenWriteButOnlyWhole(t *testing.T) {
	record := func(state string, events uint64) *api.Record {
		return &api.Record{States: map[string]string{FieldState: state}, Histories: map[string]uint64{FieldHistory: events}}
	}
	for _, c := range []struct {
		record *api.Record
		wrong  int
	}{
		{nil, 0},
		{record(route[1], 1), 0},
		{record(route[1], 0), 1},
		{record("", 1), 1},
		{record(route[2], 2), 1},
	} {
		l, findings, random := newLedger(Config{LiveParcels: 1})
		l.EndRead(l.BeginRead(l.Begin(Scan, random).Target), c.record)
		assert.Equal(t, c.wrong, findings.Wrong().Count, "%v", c.record)
	}
}
