package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestARestoreUsesUpNoTimeToLive(t *testing.T) {
	effort.SkipUnlessThorough(t)
	// The restore waits for a fifteenth of this window before it opens.
	config := devcluster.Config{Nodes: 1, Shards: 2, Window: 5 * time.Minute}
	old, archive := start(t, config), t.TempDir()
	fresh := old.another(config)
	began := time.Now()
	_, err := old.library("hub").Write(t.Context(), parcel, client.Add("cents", 4000), client.ExpireAfter(time.Hour))
	require.NoError(t, err)
	begin(t, nil, "backup", "--to", archive, old.addr()).succeeds()
	leftAtCut := time.Hour - time.Since(began)
	begin(t, nil, "restore", "--from", archive, fresh.addr()).succeeds()

	n1 := fresh.Node("n1")
	opened := fresh.whereabouts().Restore.Fence
	left := time.Duration(fresh.record(n1, parcel).ExpiresAt-opened) * time.Microsecond
	require.Greater(t, left, leftAtCut-2*time.Second)
}
