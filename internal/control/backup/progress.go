package backup

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
)

const progressEvery = 2 * time.Second

// meter counts the bytes of some work, before compression.
type meter struct {
	began time.Time
	bytes atomic.Int64
}

func newMeter() *meter { return &meter{began: time.Now()} }

func (m *meter) add(size int) { m.bytes.Add(int64(size)) }

func (m *meter) String() string {
	bytes, took := m.bytes.Load(), time.Since(m.began)
	rate := humanize.Bytes(uint64(float64(bytes) / took.Seconds()))
	return fmt.Sprintf("%s in %v, %s/s", humanize.Bytes(uint64(bytes)), took.Round(100*time.Millisecond), rate)
}

// showProgress tells say how some work stands, every few seconds until stop is called. An empty line is left out.
func showProgress(say func(string), line func() string) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		for tick := time.Tick(progressEvery); say != nil; {
			select {
			case <-ctx.Done():
				return
			case <-tick:
				if text := line(); text != "" {
					say(text)
				}
			}
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}
