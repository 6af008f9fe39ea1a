package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

func TestCatchingUpGivesWayToCallsUnlessAMajorityMayNeedIt(t *testing.T) {
	id := new(identity.Identity)
	require.NoError(t, id.Begin(1, 0))
	c := &Core{config: Config{Self: 1}, layout: &cluster.Map{Nodes: []cluster.Node{{ID: 1}, {ID: 2}, {ID: 3}}}, peers: liveness.New(1, id)}
	c.fetches.prompt.waiting, c.fetches.promptTo = []*shard.Replica{nil}, 2
	require.EqualValues(t, fetchRate, c.promptRate())

	c.round.overloaded = true
	require.EqualValues(t, strainedFetchRate, c.promptRate())

	c.peers.Gone(3, time.Second)
	require.EqualValues(t, fetchRate, c.promptRate())
}
