package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

const (
	sampleCursorsFile = "cursors.json"
	sampleHistory     = "/v1/history?field=history&key=parcel/1&cursor="
)

// sampleCursors are what consumers had saved after so many of a sample's writes.
type sampleCursors struct {
	Writes           int
	Changes, History string
}

func (c cluster) saveCursors(dir string, writes int) {
	saved := sampleCursors{Writes: writes, History: c.settle(c.Node("n1"), sampleHistory+"new&last=1", nil).Cursor}
	_, saved.Changes = drain(c.t, c.consumer(), client.ChangeOptions{From: api.ChangesRequest_OLDEST, Prefix: "parcel/"})
	encoded, err := json.Marshal(saved)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(dir, sampleCursorsFile), encoded, 0o644))
}

// requireCursorsGoOn checks that each cursor gets just the writes that followed it.
func (c cluster) requireCursorsGoOn(dir string, writes []sampleWrite) {
	encoded, err := os.ReadFile(filepath.Join(dir, sampleCursorsFile))
	require.NoError(c.t, err)
	var saved sampleCursors
	require.NoError(c.t, json.Unmarshal(encoded, &saved))
	want, got := map[string][]string{}, map[string][]string{}
	for _, w := range writes[saved.Writes:] {
		want[w.Write.Key] = append(want[w.Write.Key], fmt.Sprint(w.Write.Seq))
	}

	changes, _ := drain(c.t, c.consumer(), client.ChangeOptions{Cursor: saved.Changes, Prefix: "parcel/"})
	for _, change := range changes {
		if change.Kind != api.Change_EXPIRY {
			got[change.Key] = append(got[change.Key], fmt.Sprint(change.Seq))
		}
	}
	require.Equal(c.t, want, got)

	var events []string
	for _, e := range c.settle(c.Node("n1"), sampleHistory+saved.History, nil).Events {
		events = append(events, e.Seq)
	}
	require.Equal(c.t, want["parcel/1"], events)
}
