package test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// A query of the paused node would take a whole timeout.Dial. The counter rises only for a query that ends before that.
func TestChangesDoNotWaitForANodeThatIsKnownToBeSilent(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 5, Shards: 20})
	paused := c.Nodes()[0]
	require.NoError(t, paused.Pause())
	defer paused.Kill()
	time.Sleep(timeout.Contact)
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(c.Nodes()[1:], func(node *devcluster.Node) bool {
			try(node, api.ChangesPath, struct{}{})
			return readMetric(node, "waybill_changes_queries_abandoned_total") > 0
		})
	}, patience, 50*time.Millisecond)
}
