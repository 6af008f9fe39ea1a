package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
)

func TestOnlyDeliveredParcelsExpireAndOnlyInTime(t *testing.T) {
	for _, keep := range []time.Duration{time.Second, time.Hour} {
		l, findings, random := newLedger(Config{LiveParcels: 1, Counters: 1, KeepParcels: keep})
		isWrong := func(check func()) bool {
			before := findings.Wrong().Count
			check()
			return findings.Wrong().Count > before
		}
		var parcel stored
		var target Target
		for scan := 1; scan <= ScansPerParcel; scan++ {
			w, id := l.Begin(Scan, random), client.ID{Client: "hub", Seq: uint64(scan)}
			target = w.Target
			require.False(t, isWrong(func() {
				l.Applied(w, id, parcel.apply(id, l.Ops(w), keep))
				l.EndRead(l.BeginRead(target), parcel.record())
			}))
			require.Equal(t, scan == ScansPerParcel, parcel.expires != 0)

			mustBeThere := scan < ScansPerParcel || keep > clockSlack
			require.Equal(t, mustBeThere, isWrong(func() { l.EndRead(l.BeginRead(target), nil) }))
			require.Equal(t, mustBeThere, isWrong(func() { l.StoredParcel(target, nil, nil) }))
		}
		require.NotEqual(t, target, l.Begin(Cash, random).Target)
		parcel.expires = 0
		require.True(t, isWrong(func() { l.EndRead(l.BeginRead(target), parcel.record()) }), "it has lost its deadline")
	}
}
