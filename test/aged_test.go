package test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/load"
)

// The aged load's checks agree with a real node, on every parcel of the fill, and after a restart.
func TestTheAgedLoadFindsNothingWrong(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1})
	node := c.Nodes()[0]
	for _, aged := range []load.Aged{{Parcels: 1000, Passes: 2}, {Parcels: 1000, Passes: 1, Bare: true}} {
		config := load.Standard(300, 2*time.Second)
		config.Addrs, config.Aged = c.Addresses(), aged
		config.Warmup, config.CheckTime, config.Reads, config.BadLinks = 0, 0, 1, 0
		config.Scanners, config.Hubs, config.Counters = 4, 2, 20
		if aged.Bare {
			config.Sequels = []load.Sequel{{Name: "restart", Prepare: node.Stop, Do: func(ctx context.Context) error {
				return errors.Join(node.Restart(), node.WaitReady(ctx))
			}}}
		}
		result, err := load.Run(t.Context(), config)
		require.NoError(t, err)
		require.NoError(t, result.Err())
		assert.EqualValues(t, 1000+result.Aging.Arrived, result.Final.Parcels)
		assert.Len(t, result.Aging.Sequels, len(config.Sequels))
	}
}
