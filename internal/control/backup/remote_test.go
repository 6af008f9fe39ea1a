package backup

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

func TestTimeAtWorkIsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		failovers := 5
		require.NoError(t, new(remote).persist(t.Context(), func() error {
			time.Sleep(2 * timeout.Outage)
			if failovers--; failovers >= 0 {
				return io.ErrUnexpectedEOF
			}
			return nil
		}))

		began := time.Now()
		require.Error(t, new(remote).persist(t.Context(), func() error { return io.ErrUnexpectedEOF }))
		require.WithinDuration(t, began.Add(timeout.Outage), time.Now(), time.Second)
	})
}
