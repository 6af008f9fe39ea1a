package core

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// Under the next heartbeat, an acknowledgement from before a relapse would make its replica count again.
func TestHeldMessagesDoNotOutliveWhatTheirHeartbeatWouldHaveSaid(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*Core)
		lost   bool
	}{
		"a relapse":   {(*Core).relapse, true},
		"a recovery":  {func(c *Core) { c.dropHeldAcross(&cluster.Map{Recoveries: []cluster.Recovery{{ID: 1}}}) }, true},
		"another map": {func(c *Core) { c.dropHeldAcross(new(cluster.Map)) }, false},
	} {
		id := new(identity.Identity)
		require.NoError(t, id.Begin(1, 0))
		c := &Core{
			config: Config{Self: 1, Identity: id, Logger: slog.New(slog.DiscardHandler)}, layout: new(cluster.Map),
			peers: liveness.New(1, id), outboxes: []wire.Outbox{{Limits: new(limit.Table)}},
		}
		c.outboxes[0].Send(2, &wire.Message{Kind: wire.WhoOwns})
		c.round.held = []cluster.NodeID{2}
		test.change(c)
		require.Equal(t, test.lost, c.outboxes[0].Size(2) == 0, name)
		require.Equal(t, test.lost, c.peers.Heartbeat(2, 0).Number == 2, "%s: a loss shows as a gap", name)
	}
}
