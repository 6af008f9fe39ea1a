package stale

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

func TestClockFollowsTheFastest(t *testing.T) {
	const wall, second = 1e15, 1e6
	var c Clock
	c.Tick(time.Second, time.Hour, wall)
	began := c.Now
	c.Tick(2*time.Second, time.Hour+time.Minute, wall-second)
	require.Equal(t, time.Minute, c.Now-began, "a suspension, with a wall clock that went back")
	c.Tick(2*time.Second, time.Hour+time.Minute, wall+59*second)
	require.Equal(t, 2*time.Minute, c.Now-began, "a freeze that only the wall clock shows")
}

func TestProofAllowsForASlowedClock(t *testing.T) {
	var p Proofs
	p.Told(time.Hour, 5, 5)
	require.True(t, p.Hold(10*time.Second, time.Hour+8*time.Second, 5))
	require.False(t, p.Hold(10*time.Second, time.Hour+9*time.Second, 5))
}

func TestReplicaThatAlwaysLagsGetsProofs(t *testing.T) {
	var p Proofs
	for i := range uint64(100) {
		now := time.Duration(1+i) * time.Second
		p.Told(now, i+20, i)
		require.Equal(t, i >= 20, p.Hold(time.Minute, now, i))
	}
}

// rig is a Host whose loads wait until the test runs them.
type rig struct {
	Reader
	proven  bool
	loads   []func()
	strong  int
	replies int
}

func newRig(room int) *rig {
	r := &rig{proven: true}
	r.Reader = Reader{Host: r, Now: &clock.Now{Mono: time.Second}, Room: room}
	return r
}

func (r *rig) Proves(uint32, time.Duration) (entry.Times, bool) { return entry.Times{}, r.proven }
func (r *rig) ReadStrongly(uint32, *call.Call)                  { r.strong++ }
func (r *rig) Reply(*api.Response)                              { r.replies++ }

func (r *rig) Load(_ uint32, read func(state.Reader) error, done func()) {
	r.loads = append(r.loads, func() {
		if err := read(state.NewMemory()); err != nil {
			panic(err)
		}
		done()
	})
}

func (r *rig) LoadLong(shard uint32, _ call.Sender, _ int, _ func() bool, read func(state.Reader) error, done func()) {
	r.Load(shard, read, done)
}

func (r *rig) read(keys ...string) {
	for _, key := range keys {
		history := &api.HistoryRequest{Key: key, Field: "h", MaxStaleMillis: 1000}
		c := call.New(&api.Request{Request: &api.Request_History{History: history}}, r)
		c.Sender = call.SenderOf(key)
		r.Submit(0, c)
	}
}

func (r *rig) finishLoads() (replies, strong int) {
	for ; len(r.loads) > 0; r.loads = r.loads[1:] {
		r.loads[0]()
	}
	return r.replies, r.strong
}

func (r *rig) ends(t *testing.T, replies, strong int) {
	gotReplies, gotStrong := r.finishLoads()
	require.Equal(t, [2]int{replies, strong}, [2]int{gotReplies, gotStrong})
	require.Empty(t, r.open)
	require.Empty(t, r.paging)
	require.Zero(t, r.taken)
}

func TestNoPageIsMadeOfTwoHistories(t *testing.T) {
	r := newRig(1 << 30)
	r.read("erased", "deleted", "trimmed", "untouched")
	data := entry.AppendWrite(entry.AppendTimes(nil, entry.Times{}), &entry.Write{Key: []byte("erased")})
	for key, before := range map[string]uint64{"deleted": entry.All, "trimmed": 5} {
		data = entry.AppendWrite(data, &entry.Write{Client: []byte("c"), Key: []byte(key), Events: []entry.Event{entry.Drop([]byte("h"), before)}})
	}
	r.Applied(0, data)
	r.ends(t, 2, 2)
}

func TestReadsWaitForRoomAndNeedTheirProofAgain(t *testing.T) {
	r := newRig(0)
	r.read("a", "b", "c")
	require.Len(t, r.loads, 1)
	r.ends(t, 3, 0)

	r.read("a", "b", "c")
	r.proven = false
	r.ends(t, 4, 2)
}

func TestAFloodOfReadsKeepsNoOtherNameWaiting(t *testing.T) {
	r := newRig(0)
	r.read(slices.Repeat([]string{"scanner"}, 100)...)
	r.read("hub")
	other := r.open[100]
	for i := range 3 {
		r.loads[i]()
	}
	require.Nil(t, other.call)
	r.loads = r.loads[3:]
	r.ends(t, 101, 0)
}

func TestReadsLeaveASlowDisk(t *testing.T) {
	r := newRig(0)
	r.read("a", "b")
	r.Now.Mono += time.Second
	r.read("c")
	r.Poll()
	require.Equal(t, 2, r.strong)
	r.ends(t, 1, 2)
}
