package server

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/transport/turn"
)

func TestAClientHearsThatItsLargeRequestIsArriving(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		r := startRig(t, via, apply)
		p, frame := r.dial(), frames(bigWrite(1, api.MaxEventSize))
		p.send(ping(1))
		p.receive()
		// Each packet is sent on its own, as one that comes with a whole frame earns no notice.
		noticed := make(chan *api.Response, 1)
		go func() {
			response, _ := p.read()
			noticed <- response
		}()
		for ; len(frame) > 1000; frame = frame[1000:] {
			p.sendBytes(frame[:1000])
			select {
			case notice := <-noticed:
				require.Zero(t, notice.Tag)
				require.Nil(t, notice.Response)
				require.NotZero(t, notice.RetryAfterMicros)
				return
			case <-time.After(turn.WatchInterval):
			}
		}
		t.Fatal("the node said nothing")
	})
}

// thinLink is a carrier whose counts the test sets.
type thinLink struct {
	nobody
	acknowledged int64
	hungUp       bool
}

func (l *thinLink) hangUp()          { l.hungUp = true }
func (l *thinLink) delivered() int64 { return l.acknowledged }

func TestOnlyAClientThatMovesTooFewBytesIsDropped(t *testing.T) {
	r := startRig(t, transports[0], apply)
	for _, upwards := range []bool{true, false} {
		for bytesPerSecond, dropped := range map[int64]bool{5000: false, 100: true} {
			link := new(thinLink)
			st := newStream(r.Server, &pass{}, nil, link)
			if upwards {
				st.in.count(api.MaxFrameSize)
			} else {
				st.out.addFrames(make([]byte, backedUpSize))
			}
			for now, end := time.Now(), time.Now().Add(3*timeout.SlowClient); now.Before(end); now = now.Add(time.Second) {
				if upwards {
					st.received.Add(bytesPerSecond)
					st.out.advance(len(st.out.next()))
				} else {
					link.acknowledged += bytesPerSecond
				}
				st.watch(now)
			}
			require.Equal(t, dropped, link.hungUp, "upwards %v, at %d bytes a second", upwards, bytesPerSecond)
			st.in.close()
			st.out.close()
		}
	}
}

func TestAStreamOpensOnlyUnderTheNameOfACluster(t *testing.T) {
	r := startRig(t, transports[0], apply)
	upgrade := func() *http.Response {
		conn, err := net.Dial("tcp", r.address)
		require.NoError(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, upgradeRequest)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		return response
	}
	require.Equal(t, "ours", upgrade().Header.Get(api.ClusterHeader))
	r.backend.unfounded.Store(true)
	require.Equal(t, http.StatusServiceUnavailable, upgrade().StatusCode)
}
