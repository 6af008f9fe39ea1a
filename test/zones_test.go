package test

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func (c cluster) nodesIn(zone string) []*devcluster.Node {
	return slices.DeleteFunc(c.Nodes(), func(n *devcluster.Node) bool { return n.Zone != zone })
}

// The steps are those of the manual. Each zone is taken away on the word of `may-stop` alone.
func TestZonesRebootInTurnAndOneIsLostForGood(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Nodes: 6, Shards: 16})
	answers := map[*write]reply{}
	collect := func(via *devcluster.Node) {
		for range 32 {
			w, original := c.collect(via, fmt.Sprint("parcel/", len(answers)))
			answers[&w] = original
		}
	}
	mayStop := func(zone string, flags ...string) *verb {
		return begin(t, nil, append([]string{"node", "may-stop", "--zone", zone, c.addr()}, flags...)...)
	}
	zones := []string{"zone-a", "zone-b", "zone-c"}
	for i, zone := range zones {
		next := zones[(i+1)%3]
		require.Contains(t, mayStop(zone, "--wait").succeeds(), "may stop now")
		for _, node := range c.nodesIn(zone) {
			require.NoError(t, node.Stop())
			require.NoError(t, os.RemoveAll(memory(node)))
		}
		mayStop(next).fails("not yet")
		collect(c.nodesIn(next)[0])
		for _, node := range c.nodesIn(zone) {
			require.NoError(t, node.Restart())
		}
	}

	mayStop("zone-c", "--wait").succeeds()
	begin(t, nil, "node", "remove-zone", "zone-c", c.addr()).fails("every node of zone zone-c answers")
	for _, node := range c.nodesIn("zone-c") {
		node.Kill()
	}
	require.Contains(t, begin(t, nil, "node", "remove-zone", "zone-c", c.addr()).succeeds(), ": removed")
	mayStop("zone-a", "--wait").fails("would stop")

	// Every shard has three replicas on the four nodes, so any one of them can be spared.
	begin(t, nil, "node", "may-stop", "n1", "--wait", c.addr()).succeeds()
	c.Node("n1").Kill()
	collect(c.Node("n2"))
	for w, original := range answers {
		c.requireOriginal(c.Node("n2"), *w, original)
	}
}
