package outbox

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
)

func TestWritesThatHaveIDsGetThePlacesFirst(t *testing.T) {
	l := lanes{byShard: map[uint32][]uint64{}}
	l.add(1, 1, false)
	l.add(2, 2, true)
	l.add(2, 3, false)
	_, number := l.take()
	require.EqualValues(t, 2, number)
}

func TestAWriteThatIsRefusedAnIDPausesInNoSeat(t *testing.T) {
	c, err := client.New(client.Config{Name: "scanner-17", Addrs: []string{"localhost:1"}})
	require.NoError(t, err)
	require.NoError(t, c.Close())
	d := &delivery{Outbox: &Outbox{client: c, life: t.Context(), places: make(seats, 1)}}
	d.entry.Write.ID.Key = "parcel"
	_, err = d.chooseIDInPlace("scanner-17/A")
	require.Error(t, err)
	require.Zero(t, len(d.places))
}
