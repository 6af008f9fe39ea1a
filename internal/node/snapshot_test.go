package node

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/transport/pace"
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

func TestAHeldStreamWaitsUntilItIsLetGoOrHurried(t *testing.T) {
	for _, end := range []func(*snapshotStream){func(s *snapshotStream) { s.Hold(false) }, (*snapshotStream).Hurry} {
		synctest.Test(t, func(t *testing.T) {
			stream, began := newSnapshotStream(t.Context()), time.Now()
			w := &paced{ctx: stream.wanted, leisure: stream.leisure, held: &stream.held, w: io.Discard, budget: &pace.Budget{Overloaded: func() bool { return false }}, since: began}
			stream.Hold(true)
			time.AfterFunc(time.Minute, func() { end(stream) })
			_, err := w.Write([]byte{0})
			require.NoError(t, err)
			require.WithinDuration(t, began.Add(time.Minute), time.Now(), time.Second)
		})
	}
}
