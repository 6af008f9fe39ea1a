package test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// requireUnsettled wants a copy, a cancel and a look-up to leave a write's outcome open.
func (c cluster) requireUnsettled(w write) {
	node := c.Node("n1")
	answers := []reply{try(node, "/v1/write", w), try(node, outcomePath(w)+"&lineage="+w.Lineage, nil)}
	w.Ops = nil
	for _, answer := range append(answers, try(node, "/v1/cancel", w)) {
		require.Equal(c.t, "UNKNOWN", answer.Outcome)
		require.Contains(c.t, answer.Reason, "another cluster")
	}
}

func TestUnrelatedClusterDoesNotRefuseAnAppliedWrite(t *testing.T) {
	config := devcluster.Config{Nodes: 1, Shards: 1}
	ours := start(t, config)
	w := ours.fromFastClock(ours.Node("n1"))
	w.Seq = ours.now(ours.Node("n1"))
	require.Equal(t, "APPLIED", ours.write(ours.Node("n1"), w).Outcome)
	ours.another(config).requireUnsettled(w)
}

// The first cluster is restored twice. The second of those is then restored itself, and must know all three.
func TestRestoredClusterSettlesTheIDsOfAllThatItReplaces(t *testing.T) {
	effort.SkipUnlessThorough(t)
	config := devcluster.Config{Nodes: 1, Shards: 1, Window: shortWindow}
	c, archive := start(t, config), t.TempDir()
	stranger := c.another(config)
	foreign := stranger.fromFastClock(stranger.Node("n1"))

	var clusters []string
	var ids []write
	for _, source := range []int{0, 0, 2} {
		begin(t, nil, "backup", "--to", archive, c.addr()).succeeds()
		clusters, ids = append(clusters, c.whereabouts().Cluster), append(ids, c.fromFastClock(c.Node("n1")))
		c.destroy()
		c = c.another(config)
		begin(t, nil, "restore", "--from", archive, "--cluster", clusters[source], c.addr()).succeeds()
	}
	for _, w := range ids {
		c.requireFenced(c.Node("n1"), w, "NEVER_ARRIVED")
	}
	c.requireUnsettled(foreign)
}
