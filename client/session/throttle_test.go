package session

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

// hubOfTwo is a hub server with a link to each of two nodes. Each owns one shard.
type hubOfTwo struct {
	*Session
	t     *testing.T
	links [2]*Link
	keys  int
}

func newHubOfTwo(t *testing.T) *hubOfTwo { return newHubWith(t, 256) }

func newHubWith(t *testing.T, inFlight int) *hubOfTwo {
	shards := &api.ShardMap{Shards: 2, WindowMicros: 900e6, Owners: []uint32{1, 2}, Terms: []uint64{1, 1}, Nodes: []*api.NodeAddress{{Id: 1, Address: "n1"}, {Id: 2, Address: "n2"}}}
	host := &void{}
	config := Config{Name: "hub", Addrs: []string{"n1"}, Direct: true, MaxInFlight: inFlight, MaxQueued: 256, Rand: rand.New(rand.NewPCG(1, 2))}
	h := &hubOfTwo{Session: New(config, host), t: t}
	first := &Call{Kind: Map}
	require.NoError(t, h.Submit(1, first))
	h.links[0] = h.Dialled(1, host.dial, host, 0)
	h.Received(1, h.links[0], &api.Response{Tag: first.Request.Tag, Now: epoch, Response: &api.Response_Map{Map: shards}})
	h.write(1, 1)
	h.links[1] = h.Dialled(1, host.dial, host, 0)
	h.answer(h.links[0], 1, nil)
	return h
}

func (h *hubOfTwo) keyIn(shard uint32) string {
	for {
		if h.keys++; api.ShardOf(fmt.Sprint(h.keys), 2) == shard {
			return fmt.Sprint(h.keys)
		}
	}
}

func (h *hubOfTwo) write(shard uint32, count int) {
	for range count {
		w := new(Call)
		w.Init(Write, "", 0, 0, h.keyIn(shard), nil)
		require.NoError(h.t, h.Submit(h.now, w))
	}
}

// answer applies the oldest writes on a link.
func (h *hubOfTwo) answer(link *Link, count int, hint *api.Hint) {
	for range count {
		applied := (&api.Answer{Outcome: api.Outcome_APPLIED}).Response()
		applied.Tag, applied.Now, applied.Hint = link.out.first.Request.Tag, epoch+uint64(h.now.Microseconds()), hint
		h.Received(h.now, link, applied)
	}
}

func (h *hubOfTwo) notice(at time.Duration) { h.noticeOn(h.links[0], at) }

func (h *hubOfTwo) noticeOn(link *Link, at time.Duration) {
	r := api.Refusal(api.Cause_OVERLOADED, "requests are waiting their turn").Response()
	r.RetryAfterMicros = 1e6
	h.Received(at, link, r)
}

func TestANodeThatIsBehindHoldsUpNoOther(t *testing.T) {
	h := newHubOfTwo(t)
	h.write(0, 140)
	h.notice(time.Second)
	h.notice(time.Second)
	h.write(0, 60)
	h.write(1, 50)
	require.Equal(t, 140, h.links[0].out.size)
	require.Equal(t, 50, h.links[1].out.size)

	h.answer(h.links[0], 100, nil)
	require.Equal(t, 70, h.links[0].out.size, "notices that come together halve it once")
}

func TestOnlyPromptAnswersOpenAThrottle(t *testing.T) {
	for took, out := range map[time.Duration]int{promptly / 2: 8 + 16, promptly: 8} {
		h := newHubOfTwo(t)
		h.write(0, 16)
		h.notice(time.Second / 2)
		h.write(0, 100)
		h.now = 1 + took
		h.answer(h.links[0], 16, nil)
		require.Equal(t, out, h.links[0].out.size)
	}
}

func TestAThrottleNeverShutsAndEndsByItself(t *testing.T) {
	h := newHubOfTwo(t)
	h.notice(time.Second)
	h.write(0, 100)
	require.Equal(t, leastOut, h.links[0].out.size)
	for h.now < time.Second+regrowth {
		h.Heard(h.alarm, h.links[0], 0) // It is alive, and its calls wait for an owner.
	}
	require.Equal(t, time.Second+regrowth, h.now)
	require.Equal(t, 100, h.links[0].out.size)
}

func TestALinkGetsNoMoreThanANodeWouldTake(t *testing.T) {
	h := newHubWith(t, 3*mostOut)
	h.now = 2 * regrowth
	h.write(0, mostOut+10)
	h.write(1, 50)
	require.Equal(t, mostOut, h.links[0].out.size)
	require.Equal(t, 50, h.links[1].out.size)
	require.Greater(t, h.alarm, h.now)

	h.answer(h.links[0], 30, nil)
	require.Equal(t, mostOut-20, h.links[0].out.size)
}

func TestAScannerIsNotThrottled(t *testing.T) {
	h := newHubOfTwo(t)
	h.config.MaxInFlight = 4
	h.notice(time.Second)
	h.write(0, 4)
	require.Equal(t, 4, h.links[0].out.size)
}

func TestReadsThatWaitTakeNoPlaceOnALink(t *testing.T) {
	h := newHubOfTwo(t)
	h.notice(time.Second)
	for range 10 {
		history := &api.HistoryRequest{Key: h.keyIn(0), WaitMillis: 1000}
		require.NoError(t, h.Submit(h.now, &Call{Request: api.Request{Request: &api.Request_History{History: history}}}))
	}
	h.write(0, 100)
	require.Equal(t, 10+leastOut, h.links[0].out.size)
}

func TestHeldCallsFollowTheirShard(t *testing.T) {
	for name, leave := range map[string]func(*hubOfTwo){
		"moved":  func(h *hubOfTwo) { h.answer(h.links[0], leastOut, &api.Hint{Shard: 0, Node: 2, Term: 2}) },
		"broken": func(h *hubOfTwo) { h.Broke(h.now, h.links[0], io.EOF); h.answer(h.links[1], leastOut, nil) },
	} {
		h := newHubOfTwo(t)
		h.notice(time.Second)
		h.write(0, 100)
		leave(h)
		require.Equal(t, 100-leastOut, h.links[1].out.size, name)
	}
}

// pingCounter is a connection that counts its pings.
type pingCounter struct {
	void
	pings int
}

func (c *pingCounter) Send(r *api.Request, _ time.Duration) {
	if r.GetPing() != nil {
		c.pings++
	}
}

func TestOnlyALossyLinkGetsAllPings(t *testing.T) {
	for lossy, pings := range map[int]int{0: 2, lossMemory: maxPings} {
		h, conn := newHubOfTwo(t), new(pingCounter)
		h.links[0].conn, h.pace.lossy = conn, lossy
		h.write(0, 1)
		for !h.links[0].probe.condemned() {
			h.Tick(h.alarm)
		}
		require.Equal(t, pings, conn.pings)
	}
}

func TestAPingsTimeInAQueueIsNoRoundTrip(t *testing.T) {
	h := newHubOfTwo(t)
	h.write(0, 1)
	link := h.links[0]
	h.Tick(link.probeAt(&h.pace))
	pong := &api.Pong{Open: []uint64{link.out.first.Request.Tag}}
	h.Received(h.now+time.Second, link, &api.Response{Tag: pingTag | uint64(link.probe.pingedAt), RetryAfterMicros: 5e5, Response: &api.Response_Pong{Pong: pong}})
	heardAt := h.now
	for !link.probe.condemned() {
		h.Tick(h.alarm)
	}
	require.Less(t, h.now-heardAt, 1500*time.Millisecond)
}

func TestAHubServerKeepsItsPlaceInAQueueIfNoOtherIsShorter(t *testing.T) {
	for bothBehind, leaves := range map[bool]time.Duration{false: stuckTime, true: 2 * stuckTime} {
		h := newHubOfTwo(t)
		h.write(0, 1)
		h.write(1, 1)
		for !h.links[0].closed {
			if h.notice(h.now + time.Second); bothBehind {
				h.noticeOn(h.links[1], h.now)
			} else {
				h.write(1, 1)
				h.answer(h.links[1], 1, nil)
			}
		}
		require.Equal(t, leaves+time.Second, h.now.Truncate(time.Second))
	}
}

func TestAShardWhoseOwnerHasNoRoomIsSentLess(t *testing.T) {
	h := newHubOfTwo(t)
	link := h.links[0]
	h.write(0, 64)
	h.now += time.Millisecond
	for range 64 {
		r := api.Refusal(api.Cause_OVERLOADED, "too many requests are waiting for this owner").Response()
		r.Tag, r.RetryAfterMicros = link.out.first.Request.Tag, 100e3
		h.Received(h.now, link, r)
	}
	h.Tick(h.now + 200*time.Millisecond)
	require.Equal(t, 32, link.out.size, "refusals that come together halve it once")

	h.write(1, 50)
	require.Equal(t, 50, h.links[1].out.size)
	h.answer(link, 8, nil)
	require.Equal(t, 40, link.out.size)
	h.write(0, 10)
	h.now += promptly
	h.answer(link, 8, nil)
	require.Equal(t, 42, link.out.size)
	h.answer(link, 58, nil)
	require.Equal(t, 50, h.calls.inFlight(), "all of that shard's writes have been sent")
}

func TestNoResendGoesWhileTheFirstOfItsLaneWaitsForOne(t *testing.T) {
	h := newHubOfTwo(t)
	link := h.links[0]
	h.write(0, 4)
	refuse := func(w *Call, cause api.Cause, wait time.Duration) {
		r := api.Refusal(cause, "").Response()
		r.Tag, r.RetryAfterMicros = w.Request.Tag, uint32(wait.Microseconds())
		h.Received(h.now, link, r)
	}
	first := link.out.first
	last := first.lane.last
	refuse(first, api.Cause_TIMED_OUT, 100*time.Millisecond)
	refuse(last, api.Cause_WAITING, 10*time.Millisecond)
	h.Tick(h.now + 50*time.Millisecond)
	require.Nil(t, last.link, "it could only wait at the owner, and would take the budget that the first needs")

	h.Tick(h.now + 100*time.Millisecond)
	h.answer(link, 4, nil)
	require.Zero(t, h.calls.inFlight())
}
