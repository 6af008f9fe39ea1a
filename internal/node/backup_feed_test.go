package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/longlog"
)

func TestANodeTellsABackupOfTheLeapsInItsLog(t *testing.T) {
	var at feed.Cursor
	send := func(logged ...entry.Times) feed.Leaps {
		var found longlog.Run
		for _, times := range logged {
			found.Entries = append(found.Entries, longlog.Entry{Stored: entry.AppendTimes([]byte{0}, times)})
		}
		_, progress := appendRun(nil, at, found, true, 3, 0)
		at.Outran = progress.Outran
		return progress.Leaps
	}
	send(entry.Times{Time: 10e6})
	require.Empty(t, send(entry.Times{Time: 20e6}))
	leaps := send(entry.Times{Time: 33e6, Skipped: 3e6}, entry.Times{Time: 50e6, Skipped: 3e6})
	require.Len(t, leaps, 1)
	_, inDoubt := leaps.Around(33e6)
	require.True(t, inDoubt)
	require.Empty(t, send(entry.Times{Time: 60e6, Skipped: 3e6}))
}

func TestABackupsLogDoesNotQueueBehindItsImages(t *testing.T) {
	for path, waits := range map[string]bool{feed.ImagePath: true, feed.LogPath: false} {
		n, response, waited := new(Node), httptest.NewRecorder(), false
		n.background.Overloaded = func() bool { waited = true; return true }
		sending := &transfer{node: n, request: httptest.NewRequest("GET", admin.Prefix+path, nil), response: response, control: http.NewResponseController(response)}
		require.NoError(t, sending.stream().End())
		require.Equal(t, waits, waited, path)
	}
}
