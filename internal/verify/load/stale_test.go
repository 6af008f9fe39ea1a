package load

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
)

func TestAStaleReadIsHeldToWhatWasKnownThatLongAgo(t *testing.T) {
	findings := new(ledger.Findings)
	l := ledger.New(ledger.Config{Counters: 1, Shards: 1, LiveParcels: 1}, findings)
	w := l.Begin(ledger.Count, rand.New(rand.NewPCG(1, 2)))
	l.Applied(w, client.ID{}, []*api.Result{{Result: &api.Result_Total{Total: l.Ops(w)[0].GetAdd().Amount}}})
	var noted notedReads
	for _, at := range []time.Duration{0, time.Second, time.Second + 1} {
		require.Zero(t, findings.Wrong().Count)
		l.EndRead(noted.exchange(notedRead{l.BeginRead(w.Target), at}, time.Second), nil)
	}
	require.EqualValues(t, 1, findings.Wrong().Count)
}
