package test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
	"github.com/parcelwise/waybill/internal/verify/load"
)

// The aged load's checks agree with a real node, on every parcel of the fill.
func TestTheAgedLoadFindsNothingWrong(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1})
	config := load.Standard(300, 2*time.Second)
	config.Addrs, config.Aged = c.Addresses(), load.Aged{Parcels: 1000, Passes: 2}
	config.Warmup, config.CheckTime, config.Reads, config.BadLinks = 0, 0, 1, 0
	config.Scanners, config.Hubs, config.Counters = 4, 2, 20
	result, err := load.Run(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, result.Err())
	assert.EqualValues(t, 1000+result.Aging.Arrived, result.Final.Parcels)
}
