package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTheLogIsReadOftenWhileNewImagesHoldUpTheCut(t *testing.T) {
	taker := &taker{Config: Config{Interval: time.Hour}, saved: 1, shards: []shardState{{wanted: true}}}
	require.Equal(t, time.Hour, taker.pause(0, true, nil))
	require.Less(t, taker.pause(0, false, nil), time.Second)
}
