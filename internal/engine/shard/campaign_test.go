package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
)

func TestRivalsOfOneRankDoNotTryAgainInStep(t *testing.T) {
	nextTry := func(replica membership.ReplicaID, term uint64) time.Duration {
		var timer campaignTimer
		timer.backOff(time.Second, place{replica: replica, term: term}, 0)
		return timer.at
	}
	apart := 0
	for term := range uint64(100) {
		if (nextTry(1, term) - nextTry(2, term)).Abs() > timeout.Election/20 {
			apart++
		}
	}
	require.Greater(t, apart, 50)
}
