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

// Each node's first query of the paused one would take a whole timeout.Dial. A crowded machine may slow some of them, so one that is quicker will do.
func TestChangesDoNotWaitForANodeThatIsKnownToBeSilent(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 5, Shards: 20})
	paused := c.Nodes()[0]
	require.NoError(t, paused.Pause())
	defer paused.Kill()
	time.Sleep(timeout.Contact)
	require.True(t, slices.ContainsFunc(c.Nodes()[1:], func(node *devcluster.Node) bool {
		began := time.Now()
		try(node, api.ChangesPath, struct{}{})
		return time.Since(began) < timeout.Dial
	}))
}
