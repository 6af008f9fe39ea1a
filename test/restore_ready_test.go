package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestARestoreReturnsWithTheNodesReady(t *testing.T) {
	old, dir := start(t, devcluster.Config{Nodes: 1, Shards: 2, Window: shortWindow}), t.TempDir()
	fresh := old.another(devcluster.Config{Shards: 2})
	old.fill(2)
	begin(t, nil, "backup", "--to", dir, old.addr()).succeeds()
	begin(t, nil, "restore", "--from", dir, fresh.addr()).succeeds()
	status, err := (&admin.Client{Addr: fresh.Node("n1").URL()}).Status(t.Context())
	require.NoError(t, err)
	require.Equal(t, status.NodesUp, status.NodesReady, status.Problems)
}

func TestVerifyNamesTheFlagsThatARestoreNeeds(t *testing.T) {
	old, dir := start(t, devcluster.Config{Nodes: 1, Shards: 3, Window: 40 * time.Second, KeepOutcomes: time.Hour}), t.TempDir()
	begin(t, nil, "backup", "--to", dir, old.addr()).succeeds()
	require.Contains(t, begin(t, nil, "backup", "verify", "--from", dir).succeeds(), "--shards 3 --window 40s --keep-outcomes 1h0m0s\n")
}
