package sleep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func newAlarm(t *testing.T) *Alarm {
	a, err := NewAlarm()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, a.Close()) })
	return a
}

// The kernel's timer and the deadline each end some of the sleeps, and the other then rings late.
func TestNoSleepEndsEarlyForAnEarlierOne(t *testing.T) {
	a := newAlarm(t)
	for i := range 300 {
		d, began := time.Duration(i%6-1)*200*time.Microsecond, time.Now()
		a.Sleep(d)
		require.GreaterOrEqual(t, time.Since(began), d)
	}
}

func TestASleepSetsTheKernelsTimer(t *testing.T) {
	a := newAlarm(t)
	a.Sleep(100 * time.Millisecond)
	require.NoError(t, a.raw.Control(func(fd uintptr) {
		require.Eventually(t, func() bool {
			rung, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			return rung == 1
		}, time.Minute, time.Millisecond)
	}))
}

func TestWakeEndsOnlyTheSleepUnderWay(t *testing.T) {
	a, ended := newAlarm(t), make(chan struct{})
	go func() {
		a.Sleep(time.Hour)
		close(ended)
	}()
	for woken := false; !woken; {
		a.Wake()
		select {
		case <-ended:
			woken = true
		case <-time.After(time.Millisecond):
		}
	}
	a.Wake()
	began := time.Now()
	a.Sleep(5 * time.Millisecond)
	require.GreaterOrEqual(t, time.Since(began), 5*time.Millisecond)
}
