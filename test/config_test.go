package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func TestSettingsChangeOnARunningClusterAndOutlastOldCommandLines(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 5, Shards: 6, KeepOutcomes: time.Hour})
	n1 := c.Node("n1")
	operator := &admin.Client{Addr: n1.URL()}
	awaitAll := func(replicas int) {
		t.Helper()
		require.Eventually(t, func() bool {
			shards, err := operator.Shards(t.Context())
			return err == nil && !slices.ContainsFunc(shards, func(s admin.Shard) bool { return !s.Placed || len(s.Replicas) != replicas || s.Owner != "n3" })
		}, patience, 50*time.Millisecond)
	}
	w, original := c.collect(n1, parcel)

	begin(t, nil, "config", "set", "owner-zones", "zone-c", c.addr()).succeeds()
	begin(t, nil, "config", "set", "replicas", "5", c.addr()).succeeds()
	begin(t, nil, "config", "set", "keep-outcomes", "72h", c.addr()).succeeds()
	begin(t, nil, "config", "set", "keep-log", "1h", "--keep-less", c.addr()).succeeds()
	require.ErrorContains(t, operator.Set(t.Context(), admin.SetRequest{Name: "keep-outcomes", Value: "2h"}), "--keep-less")
	require.ErrorContains(t, operator.Set(t.Context(), admin.SetRequest{Name: "replicas", Value: "7"}), "add nodes")
	awaitAll(5)

	for _, node := range c.Nodes() {
		node.Kill()
	}
	c.restart(c.Nodes()...)
	settings, err := operator.Settings(t.Context())
	require.NoError(t, err)
	require.Subset(t, settings, admin.Settings{"owner-zones": "zone-c", "replicas": "5", "keep-outcomes": "72h", "keep-log": "1h"})

	begin(t, nil, "config", "set", "replicas", "3", c.addr()).succeeds()
	awaitAll(3)
	c.requireOriginal(n1, w, original)
}
