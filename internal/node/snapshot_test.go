package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStreamThatWaitsForAPlaceCanBeHurriedOrAbandoned(t *testing.T) {
	limits := newSnapshotLimits(0)
	wait := func() (*snapshotStream, chan error) {
		stream, result := newSnapshotStream(t.Context()), make(chan error, 1)
		go func() {
			_, err := stream.takePlace(&limits)
			result <- err
		}()
		return stream, result
	}
	_, first := wait()
	require.NoError(t, <-first)

	hurried, second := wait()
	hurried.Hurry()
	require.NoError(t, <-second)
	require.False(t, limits.urgent.TryAcquire(1))

	abandoned, third := wait()
	abandoned.Abandon()
	require.Error(t, <-third)
}
