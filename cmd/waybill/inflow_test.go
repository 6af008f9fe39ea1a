package main

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/sleep"
)

type fullConn struct{ net.Conn }

func (fullConn) Read(p []byte) (int, error) { return len(p), nil }

func TestOnlyALargeAnswerOutlastsTheTimeout(t *testing.T) {
	const timeout = 15 * time.Second
	for name, c := range map[string]struct {
		// The link brings rate bytes each second for a minute, and each connection lasts for life seconds.
		rate, life  int
		least, most time.Duration
	}{
		"silence":              {0, 60, timeout, timeout},
		"refusals":             {400, 60, timeout, timeout},
		"handshakes":           {6000, 1, timeout, timeout},
		"a page":               {3000, 60, time.Minute, time.Minute + timeout},
		"pages that break off": {20_000, 2, timeout, timeout + (1+maxRestarts)*timeout/timeoutParts},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var f inflow
				var conn net.Conn
				began := time.Now()
				ctx, cancel := f.withTimeout(t.Context(), timeout)
				defer cancel()
				for second := 0; second < 60 && sleep.For(ctx, time.Second) == nil; second++ {
					if second%c.life == 0 {
						conn = &watchedConn{Conn: fullConn{}, inflow: &f}
					}
					_, err := conn.Read(make([]byte, c.rate))
					require.NoError(t, err)
				}
				<-ctx.Done()
				require.ErrorIs(t, ctx.Err(), context.DeadlineExceeded)
				require.WithinRange(t, time.Now(), began.Add(c.least), began.Add(c.most))
			})
		})
	}
}
