package server

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// deaf is the carrier of a client that reads nothing.
type deaf struct{ hungUp bool }

func (*deaf) wake()            {}
func (d *deaf) hangUp()        { d.hungUp = true }
func (*deaf) delivered() int64 { return 0 }

func TestUnreadAnswersLeaveRoomForANewcomer(t *testing.T) {
	page := make([]byte, api.MaxPageSize)
	for _, names := range []int{0, 2, 30, 1000} {
		t.Run(fmt.Sprint(names, " names"), func(t *testing.T) {
			s := &Server{streams: map[*stream]struct{}{}}
			s.buffered.setLimit(25 << 20)
			s.metrics = newMetrics(prometheus.NewRegistry(), s)
			connect := func(p *pass) *stream {
				st := newStream(s, p, nil, &deaf{})
				s.streams[st] = struct{}{}
				return st
			}
			named := func() *pass {
				if names == 0 {
					return &pass{} // The cluster has no tokens.
				}
				return &pass{account: &account{buffered: s.buffered.part(call.Sender(1 + len(s.streams)))}}
			}
			for range max(names, 2) {
				p := named()
				for range connectionsPerClient {
					st := connect(p)
					for _, size := range []int{len(page), 32 << 10, 5 << 10} {
						for st.out.add(page[:size], 0) {
						}
					}
				}
			}
			require.LessOrEqual(t, s.buffered.Used(), s.buffered.limit)
			if names > 2 || names == 0 {
				s.dropHoarders()
			}
			for st := range s.streams {
				if st.carrier.(*deaf).hungUp {
					st.out.close()
				}
			}
			require.True(t, connect(named()).out.add(page, 0))
		})
	}
}

func TestNoStreamIsClosedForWhatRequestsHold(t *testing.T) {
	s := &Server{streams: map[*stream]struct{}{}}
	s.buffered.setLimit(25 << 20)
	s.metrics = newMetrics(prometheus.NewRegistry(), s)
	s.buffered.part(0).take(20 << 20)
	hold := func(size int) *deaf {
		carrier := &deaf{}
		st := newStream(s, &pass{}, nil, carrier)
		s.streams[st] = struct{}{}
		require.True(t, st.out.add(make([]byte, size), 0))
		return carrier
	}
	small := hold(40 << 10)
	s.dropHoarders()
	require.False(t, small.hungUp)

	// Streams that take most of the rest are closed all the same.
	largest := hold(500 << 10)
	for range 36 {
		hold(100 << 10)
	}
	s.dropHoarders()
	require.True(t, largest.hungUp)
	require.False(t, small.hungUp)
}

func TestANameWithFewCallsMayWaitAtAFullPort(t *testing.T) {
	const places, names = 1024, 500
	calls := &openWork{capacity: places * waitingWork}
	fill := func() (held int) {
		for p := (&pass{account: new(account)}); calls.refusal(p, true, 0) == nil; held++ {
			calls.count(p.account, load{work: 1, waits: true}, 1)
			t.Cleanup(func() { calls.count(p.account, load{work: 1, waits: true}, -1) })
		}
		return held
	}
	t.Cleanup(func() { require.Zero(t, calls.waiters.Load()) })
	require.Equal(t, places, fill())
	for range names {
		require.NotZero(t, fill())
	}
	require.Less(t, calls.waiting.Load(), int64(places*5/4+names))
	require.NotNil(t, calls.refusal(new(pass), true, 0), "without tokens")
}

func TestCallsBearTheirTokensName(t *testing.T) {
	eachGuarded(t, func(t *testing.T, start func(func(*call.Call)) *rig, i *issuer) {
		senders := make(chan call.Sender, 1)
		r := start(func(c *call.Call) {
			senders <- c.Sender
			apply(c)
		})
		for _, name := range []string{"a", "b"} {
			r.as(i, name).dial(writeAs(name, 1, "k")).receiveAnswer()
			require.Equal(t, call.SenderOf(name), <-senders)
			r.dialRPC().write(r.as(i, name).bearing(), writeAs(name, 2, "k").GetWrite())
			require.Equal(t, call.SenderOf(name), <-senders)
		}
	})
}
