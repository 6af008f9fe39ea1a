package changes

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

// bulky has so many more changes of about 500 bytes in each entry.
type bulky struct {
	expiries
	more int
}

func (b bulky) Read(cursors []longlog.Cursor, size int) []longlog.Run {
	runs, write := b.expiries.Read(cursors, size), &entry.Write{Key: bytes.Repeat([]byte("k"), 500), Change: record.ExpiryChange}
	for _, run := range runs {
		for i := range run.Entries {
			for range b.more {
				run.Entries[i].Stored = entry.AppendWrite(run.Entries[i].Stored, write)
			}
		}
	}
	return runs
}

func TestALargeEntryWaitsForAPageOfItsOwn(t *testing.T) {
	for _, more := range []int{1800, 3000} {
		page, _ := askInPasses(t, 2, []Source{bulky{expiries{10, 20}, more}}, oneShard(), 30, &api.ChangesRequest{})
		require.Equal(t, more+1, len(page.Changes))
		at, _ := parseCursor(page.Cursor)
		require.EqualValues(t, firstEntry+1, at.places[0].next)
		require.True(t, page.More)
	}
}
