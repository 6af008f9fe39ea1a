package test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// Without the new id, the sound nodes would halt, as in TestRehearsedDiskOverrulesNobody.
func TestDiskOfADetachedRehearsalStopsNobody(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Shards: 1, Window: shortWindow})
	n1, n2, n3 := c.Node("n1"), c.Node("n2"), c.Node("n3")
	c.collect(n1, parcel)
	original := c.whereabouts().Cluster
	begin(t, nil, "detach", n3.Dir, "--anyway").fails("is another node using it?")
	c.destroy()
	begin(t, nil, "detach", n3.Dir).fails("nothing shows that this directory is a copy")
	begin(t, nil, "detach", t.TempDir()).fails("is not a node's directory")
	for _, node := range c.Nodes() {
		require.NoError(t, errors.Join(os.Rename(node.Disk(), node.Dir+".real"), os.CopyFS(node.Dir, os.DirFS(node.Dir+".real")), os.RemoveAll(memory(node))))
	}

	id := strings.Repeat("A", 26)
	begin(t, nil, "detach", n1.Dir, "--id", "../x").fails("is not a cluster id")
	begin(t, nil, "detach", n1.Dir, n2.Dir, "--id", id).succeeds()
	begin(t, nil, "detach", n2.Dir, n3.Dir, "--id", id).succeeds()
	for _, node := range c.Nodes() {
		require.NoError(t, node.Restart())
	}
	require.Equal(t, "4000", c.record(n1, parcel).Counters["cod_cents"])
	begin(t, nil, "catalog", "rebuild", c.addr()).succeeds()
	c.loseDisks([]*devcluster.Node{n1, n2})
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
	require.Equal(t, id, c.whereabouts().Cluster)
	c.destroy()

	for _, node := range c.Nodes() {
		require.NoError(t, errors.Join(os.Rename(node.Disk(), node.Dir+".copy"), os.Rename(node.Dir+".real", node.Dir), os.RemoveAll(memory(node))))
	}
	c.restart(c.Nodes()...)
	n3.Kill()
	require.NoError(t, errors.Join(n3.Wipe(), os.Rename(n3.Dir+".copy", n3.Dir), os.RemoveAll(memory(n3)), n3.Restart()))
	for _, node := range []*devcluster.Node{n1, n2} {
		c.awaitLogged(node, "belongs to cluster")
	}
	devtest.Throughout(3*time.Second, func() { require.NotContains(t, readiness(n1)+readiness(n2), "waybill catalog decide") })
	c.collect(n1, parcel)
	require.Equal(t, "8000", c.record(n2, parcel).Counters["cod_cents"])
	require.Equal(t, original, c.whereabouts().Cluster)
}
