package node

import (
	"bufio"
	"io"
	"math/rand/v2"
	"runtime"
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
			w := &paced{ctx: stream.wanted, leisure: stream.leisure, held: &stream.held, w: io.Discard, budget: &pace.Budget{Overloaded: func() bool { return false }}, clock: time.Now, since: began}
			stream.Hold(true)
			time.AfterFunc(time.Minute, func() { end(stream) })
			_, err := w.Write([]byte{0})
			require.NoError(t, err)
			require.WithinDuration(t, began.Add(time.Minute), time.Now(), time.Second)
		})
	}
}

// coldShard waits for its disk before each of two writes.
type coldShard struct{}

func (coldShard) WriteTo(w io.Writer) (_ int64, err error) {
	for i := 0; i < 2 && err == nil; i++ {
		time.Sleep(50 * time.Millisecond)
		_, err = w.Write([]byte{0})
	}
	return 2, err
}

func TestACopyDoesNotRestForItsWaitsForTheDisk(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		began, busy := time.Now(), &pace.Budget{Overloaded: func() bool { return true }}
		require.NoError(t, newSnapshotStream(t.Context()).write(io.Discard, busy, nil, coldShard{}))
		require.Less(t, time.Since(began), 500*time.Millisecond, "if they counted, it would take a second")
	})
}

func TestACopyRestsForItsWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		began, busy := time.Now(), &pace.Budget{Overloaded: func() bool { return true }}
		work := bufio.NewReader(io.LimitReader(rand.NewChaCha8([32]byte{}), 16<<20))
		require.NoError(t, newSnapshotStream(t.Context()).write(io.Discard, busy, nil, work))
		require.Positive(t, time.Since(began))
	})
}
