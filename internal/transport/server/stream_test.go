package server

import (
	"bytes"
	"context"
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/model/call"
)

func TestStreamAnswersEachKind(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		r := startRig(t, via, apply)
		p := r.dial(ping(1))
		pong := p.receive()
		require.EqualValues(t, 1, pong.Tag)
		require.EqualValues(t, testNow, pong.Now)
		require.NotNil(t, pong.GetPong())

		askMap := &api.Request{Tag: 2, Request: &api.Request_Map{Map: &api.MapRequest{}}}
		p.send(askMap, write(3, "k"))
		require.EqualValues(t, testShards, p.receive().GetMap().GetShards())
		require.Equal(t, api.Outcome_APPLIED, p.receive().GetAnswer().GetOutcome())

		r.backend.starting.Store(true)
		p.send(askMap)
		require.Equal(t, api.Cause_NOT_SERVING, p.receive().GetAnswer().GetCause())
	})
}

func bigWrite(tag uint64, size int) *api.Request {
	request := write(tag, "k")
	event := &api.Append{Field: "history", Event: strings.Repeat("x", size)}
	request.GetWrite().Ops = []*api.Op{{Op: &api.Op_Append{Append: event}}}
	return request
}

func TestStreamKeepsOrderHoweverItIsCut(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		p := startRig(t, via, apply).dial()
		var requests []*api.Request
		for tag := range uint64(500) {
			requests = append(requests, bigWrite(tag+1, []int{0, 100, 1000, 5, 5000, 7, api.MaxEventSize}[tag%7]))
		}
		for data, size := frames(requests...), 1; len(data) > 0; size = size*3%20011 + 1 {
			piece := data[:min(size, len(data))]
			p.sendBytes(piece)
			data = data[len(piece):]
		}
		for _, request := range requests {
			response := p.receiveAnswer()
			require.Equal(t, request.Tag, response.Tag)
			require.Equal(t, api.Outcome_APPLIED, response.GetAnswer().GetOutcome())
		}
	})
}

// rawMessage is any bytes, to be sent in a sound frame.
type rawMessage []byte

func (m rawMessage) SizeVT() int                                    { return len(m) }
func (m rawMessage) MarshalToSizedBufferVT(buf []byte) (int, error) { return copy(buf, m), nil }

func TestBadRequestLeavesTheStreamOpen(t *testing.T) {
	p := startRig(t, transport{}, apply).dial()
	p.sendBytes(api.AppendFrame(nil, rawMessage{0x08, 1, 0xff}))
	p.send(write(2, ""), &api.Request{Tag: 3}, write(4, "k"))
	for tag, reason := range []string{"does not hold a Request", "key is missing", "empty"} {
		response := p.receive()
		require.EqualValues(t, tag+1, response.Tag)
		require.Equal(t, api.Outcome_INVALID, response.GetAnswer().GetOutcome())
		require.Contains(t, response.GetAnswer().GetReason(), reason)
	}
	require.Equal(t, api.Outcome_APPLIED, p.receive().GetAnswer().GetOutcome())
}

func TestBadFrameEndsTheStream(t *testing.T) {
	damaged := frames(write(1, "k"))
	damaged[len(damaged)-1] ^= 1
	tooLong := binary.LittleEndian.AppendUint64(nil, api.MaxFrameSize+1)
	eachTransport(t, func(t *testing.T, via transport) {
		r := startRig(t, via, func(c *call.Call) { t.Errorf("submitted %v", c.Request()) })
		for reason, frame := range map[string][]byte{"checksum": damaged, "limit": tooLong} {
			p := r.dial()
			p.sendBytes(append(bytes.Clone(frame), bytes.Repeat(frames(write(2, "k")), 500)...))
			notice := p.receive()
			require.Zero(t, notice.Tag)
			require.Equal(t, api.Outcome_UNKNOWN, notice.GetAnswer().GetOutcome(), "the network may have done it")
			require.Contains(t, notice.GetAnswer().GetReason(), reason)
			r.await("the node hangs up", func() bool { return r.connections.Load() == 0 })
		}
	})
}

// passTime lets the watch see each stream that holds much memory, before and after d has passed.
func (r *rig) passTime(d time.Duration) {
	r.eachStream(func(st *stream) {
		if st.out.backedUp() || st.in.counted.Load() > 0 {
			st.watch(time.Now())
			st.watch(time.Now().Add(d))
		}
	})
}

func TestClientThatDoesNotReadIsDropped(t *testing.T) {
	page := &api.HistoryPage{Events: []*api.Event{{Event: strings.Repeat("x", api.MaxEventSize)}}}
	eachTransport(t, func(t *testing.T, via transport) {
		calls := make(chan *call.Call, 1000)
		r := startRig(t, via, func(c *call.Call) { calls <- c })
		deaf, other := r.dial(), r.dial()
		for tag := range uint64(cap(calls)) {
			deaf.send(write(tag+1, "k"))
		}
		// Once its answers back up, a stream is read no further.
		r.await("every request is in", func() bool { return len(calls) == cap(calls) })
		for range cap(calls) {
			reply(<-calls, &api.Response{Response: &api.Response_History{History: page}})
		}
		require.Less(t, r.buffered.Used(), int64(2*maxUnsent))

		other.send(ping(1))
		other.receive()
		r.await("the deaf client is dropped", func() bool {
			r.passTime(2 * timeout.SlowClient)
			return r.connections.Load() == 1
		})
		// The other is idle, and no amount of time may end it.
		drops := func() uint64 {
			return countOf(r.metrics.drops.WithLabelValues(droppedNotReading)) + countOf(r.metrics.drops.WithLabelValues(droppedUnfinished))
		}
		before := drops()
		r.await("the other has been sent all", func() (sent bool) {
			r.eachStream(func(st *stream) { sent = st.out.unsent.Load() == 0 })
			return sent
		})
		r.eachStream(func(st *stream) {
			st.watch(time.Now())
			st.watch(time.Now().Add(2 * timeout.SlowClient))
		})
		require.Equal(t, before, drops())
		other.send(ping(2))
		other.receive()
	})
}

func TestSlowReaderGetsEveryAnswer(t *testing.T) {
	page := &api.HistoryPage{Events: []*api.Event{{Event: strings.Repeat("x", api.MaxEventSize)}}}
	eachTransport(t, func(t *testing.T, via transport) {
		r := startRig(t, via, func(c *call.Call) {
			reply(c, &api.Response{Response: &api.Response_History{History: page}})
		})
		p := r.dial()
		const count = 400
		for tag := range uint64(count) {
			p.send(write(tag+1, "k"))
		}
		r.await("answers back up", func() bool { return r.buffered.Used() > backedUpSize })
		for tag := range uint64(count) {
			response := p.receiveAnswer()
			require.Equal(t, tag+1, response.Tag)
			require.Len(t, response.GetHistory().GetEvents(), 1)
		}
	})
}

func TestUnfinishedFrameGivesBackItsMemory(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		r := startRig(t, via, apply)
		r.dial().sendBytes(frames(bigWrite(1, api.MaxEventSize))[:api.MaxEventSize/2])
		r.await("the frame is counted", func() bool { return r.buffered.Used() >= api.MaxEventSize/2 })
		r.await("the client is dropped", func() bool {
			r.passTime(2 * timeout.SlowClient)
			return r.connections.Load() == 0
		})
	})
}

func TestOnlyLargeRequestsAreRefusedForMemory(t *testing.T) {
	r := startRig(t, transport{}, apply)
	r.buffered.part(0).Add(r.buffered.limit)
	defer r.buffered.part(0).Add(-r.buffered.limit)

	require.Equal(t, api.Outcome_APPLIED, r.dial(write(1, "k")).receive().GetAnswer().GetOutcome())
	require.Equal(t, api.Outcome_APPLIED, r.fetch("/v1/write", goodWrite).answer(t).Outcome)

	p := r.dial()
	p.send(bigWrite(1, api.MaxEventSize))
	require.Equal(t, api.Cause_OVERLOADED, p.receive().GetAnswer().GetCause())
	padded := goodWrite + strings.Repeat(" ", 2*smallBodySize)
	require.Equal(t, api.Cause_OVERLOADED, r.fetch("/v1/write", padded).answer(t).Cause)
}

func TestShutdownAnswersWhatIsOpen(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		calls := make(chan *call.Call, 1)
		r := startRig(t, via, func(c *call.Call) { calls <- c })
		p := r.dial(write(1, "k"))
		open := <-calls

		stopped := make(chan error)
		go func() { stopped <- r.Shutdown(context.Background()) }()
		r.await("the port closes", r.calls.closed.Load)
		p.send(write(2, "k"))
		require.Equal(t, api.Cause_NOT_SERVING, p.receive().GetAnswer().GetCause())

		apply(open)
		require.Equal(t, api.Outcome_APPLIED, p.receive().GetAnswer().GetOutcome())
		require.NoError(t, <-stopped)
		_, err := p.read()
		require.Error(t, err)
	})
}

func TestSeeingOffSparesWhatIsOpen(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		calls := make(chan *call.Call, 2)
		r := startRig(t, via, func(c *call.Call) { calls <- c })
		idle, busy := r.dial(), r.dial(write(1, "k"))
		open := <-calls
		r.await("both are streams", func() bool {
			streams := 0
			r.eachStream(func(*stream) { streams++ })
			return streams == 2
		})

		r.SeeOff()
		_, err := idle.read()
		require.Error(t, err)
		busy.send(write(2, "k"))
		for _, c := range []*call.Call{open, <-calls} {
			apply(c)
			require.Equal(t, api.Outcome_APPLIED, busy.receiveAnswer().GetAnswer().GetOutcome())
		}
	})
}

func TestClientsThatLeaveAreForgotten(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		const clients = 50
		calls := make(chan *call.Call, clients)
		r := startRig(t, via, func(c *call.Call) { calls <- c })
		for range clients {
			// The request and the end of the connection arrive together.
			p := r.dial()
			p.send(write(1, "k"))
			require.NoError(t, p.conn.Close())
		}
		r.await("the streams end", func() bool { return r.connections.Load() == 0 })

		// Late replies must not reach a client that was given the same descriptor.
		next := r.dial()
		for range clients {
			apply(<-calls)
		}
		next.send(ping(2))
		require.EqualValues(t, 2, next.receive().Tag)
		r.await("they no longer count as open", func() bool { return r.calls.work.Load() == 0 })
	})
}

func TestConnectionsAreBounded(t *testing.T) {
	r := startRig(t, transport{}, apply)
	first := r.dial()
	r.connections.Add(r.maxConnections - 1)
	defer r.connections.Add(1 - r.maxConnections)

	_, err := httpClient.Get("http://" + r.address + "/readyz")
	require.Error(t, err)
	first.send(ping(1))
	first.receive()
}

// A stream that holds a large inbox is taken to be in mid-frame, and is dropped in time.
func TestALargeRequestLeavesNoLargeInbox(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		r := startRig(t, via, apply)
		p := r.dial()
		p.send(bigWrite(1, 20_000))
		p.receiveAnswer()
		r.await("the inbox is given back", func() bool { return r.buffered.Used() == 0 })
		require.Zero(t, countOf(r.metrics.drops.WithLabelValues(droppedUnfinished)))
	})
}
