package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

func TestRecoveryOnOtherMachinesNeedsTheOperatorsWord(t *testing.T) {
	effort.SkipUnlessThorough(t)
	c, memory := startWithMemory(t, devcluster.Config{Shards: 1, Window: shortWindow})
	others := c.Nodes()[1:]
	c.collect(c.Node("n1"), parcel)
	c.loseDisks(others)
	require.NotContains(t, begin(t, nil, "shard", "recover", c.addr()).succeeds(), "--old-machines-off")

	c.destroy()
	for _, node := range others {
		require.NoError(t, os.RemoveAll(memory(node)))
	}
	c.loseDisks(others)
	require.Contains(t, begin(t, nil, "shard", "recover", c.addr()).succeeds(), "--old-machines-off")
	begin(t, nil, "shard", "recover", "--accept-loss", c.addr()).fails("n2, n3 are on other machines")
	require.Zero(t, c.whereabouts().Shards[0].Generation)
	begin(t, nil, "shard", "recover", "--accept-loss", "--old-machines-off", c.addr()).succeeds()
}
