package outbox_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// BenchmarkBacklog times the delivery of writes that were queued offline.
func BenchmarkBacklog(b *testing.B) {
	addrs := startCluster(b, devcluster.Config{}).Addresses()
	for _, keys := range []int{1, 1000} {
		b.Run(fmt.Sprint("keys=", keys), func(b *testing.B) {
			online := configFor(b, addrs...)
			offline := online
			offline.Client.Dialer = noNetwork
			box := open(b, offline)
			for i := range b.N {
				_, err := box.Put(outbox.Write{Key: fmt.Sprint("parcel/", i%keys), Ops: []client.Op{client.Add("bags", 1)}})
				require.NoError(b, err)
			}
			require.NoError(b, box.Close())

			b.ResetTimer()
			box = open(b, online)
			for i := range uint64(b.N) {
				result, err := box.Wait(b.Context(), i+1)
				require.NoError(b, err)
				require.NoError(b, result.Err)
			}
		})
	}
}
