package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/model/call"
)

const epoch = 1_800_000_000_000_000

var maxRound, minInProgress = new(limit.Table).Of(limit.RoundWork), new(limit.Table).Of(limit.FirstInProgress)

// rig stands in for the rounds and the owners.
type rig struct {
	*Queue
	*require.Assertions
	now       clock.Now
	allowance *Allowance
	shards    []*Shard
	// cost is the time that a call takes of its round.
	cost, took time.Duration
	// beside is the part of took that the host sees go to other things.
	beside time.Duration
	// open has each shard's calls in progress, and order all that were ever admitted.
	open    [][]*call.Call
	order   []*call.Call
	refused int
}

func newRig(t *testing.T, shards int, memory int) *rig {
	r := &rig{Assertions: require.New(t), now: clock.Now{Mono: time.Minute, Cluster: epoch}, open: make([][]*call.Call, shards)}
	table := new(limit.Table)
	table.Set(limit.CallMemory, memory)
	r.Queue = New(&r.now, 15*time.Minute, table)
	r.allowance = r.NewAllowance()
	for id := range uint32(shards) {
		r.shards = append(r.shards, &Shard{ID: id})
		r.Add(r.shards[id])
	}
	return r
}

func (r *rig) Reply(*api.Response) { r.refused++ }

// writes keeps any two from being copies.
var writes uint64

func write(seq uint64) *api.Request {
	writes++
	return &api.Request{Request: &api.Request_Write{Write: &api.WriteRequest{Seq: seq, After: writes}}}
}

var page = &api.Request{Request: &api.Request_History{History: &api.HistoryRequest{}}}

func (r *rig) offer(shard int, request *api.Request) *call.Call {
	return r.offerAs(0, shard, request)
}

func (r *rig) offerAs(sender call.Sender, shard int, request *api.Request) *call.Call {
	return r.offerCall(sender, shard, call.New(request, r))
}

func (r *rig) offerCall(sender call.Sender, shard int, c *call.Call) *call.Call {
	c.Sender, c.Deadline = sender, r.now.Mono+timeout.Call
	if r.allowance.Offer(r.shards[shard], c) {
		r.take(shard, c)
	}
	r.Collect(r.allowance)
	return c
}

func (r *rig) offerWrites(shard, count int) {
	for range count {
		r.offer(shard, write(r.now.Cluster))
	}
}

func (r *rig) take(shard int, calls ...*call.Call) {
	r.open[shard], r.order = append(r.open[shard], calls...), append(r.order, calls...)
	r.took += r.cost * time.Duration(len(calls))
}

// round runs one, after so long, and returns how many calls it took from the queue.
func (r *rig) round(after time.Duration) (admitted int) {
	r.now.Mono += after
	r.now.Cluster += uint64(after.Microseconds())
	var granted []*Shard
	r.Begin(Round{Took: r.took, Beside: r.beside}, func(s *Shard) { granted = append(granted, s) })
	r.took = 0
	for _, s := range granted {
		admitted += len(s.granted)
		r.take(int(s.ID), s.TakeGranted()...)
	}
	return admitted
}

// finish answers up to count of a shard's calls.
func (r *rig) finish(shard, count int) {
	count = min(count, len(r.open[shard]))
	r.open[shard] = r.open[shard][count:]
	var left call.Charge
	for _, c := range r.open[shard] {
		left = left.Plus(c.Charge())
	}
	r.allowance.Progress(r.shards[shard], left, count)
	r.Collect(r.allowance)
}

func (r *rig) finishAll() {
	for shard := range r.shards {
		r.finish(shard, len(r.open[shard]))
	}
}

func TestANodeWithRoomQueuesNothing(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	r.round(time.Millisecond)
	r.offerWrites(0, 100)
	r.Len(r.order, 100)
	r.False(r.Due())
}

func TestTheOldestSeqGoesFirst(t *testing.T) {
	r := newRig(t, 3, 1<<30)
	fresh, ahead := r.offer(0, write(epoch-1)), r.offer(2, write(epoch+1e6))
	next, retried := r.offer(1, write(epoch-2)), r.offer(1, write(epoch-3e6))
	sameTime := r.offer(2, write(epoch+2e6))
	r.True(r.Due())
	r.round(time.Millisecond)
	r.Equal([]*call.Call{retried, next, fresh, ahead, sameTime}, r.order)
}

func TestCopiesThatWaitGoInAsOne(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	request := write(epoch - 1)
	for range 3 {
		r.offer(0, request.CloneVT())
		r.offerWrites(0, 1)
	}
	r.Equal(4, r.round(time.Millisecond))
	r.Zero(r.waiting)
	r.order[0].Refuse(api.Cause_TIMED_OUT, "")
	r.Equal(3, r.refused)
}

// An owner that is suspended gives its calls back, and they queue behind their own later copies.
func TestCopiesKeepTheEarliestDeadline(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	request := write(epoch - 1)
	r.offer(0, request.CloneVT())
	returned, deadline := call.New(request.CloneVT(), r), r.now.Mono+timeout.Call/2
	returned.Deadline = deadline
	r.False(r.allowance.Offer(r.shards[0], returned))
	r.Collect(r.allowance)
	r.Equal(1, r.round(time.Millisecond))
	r.Equal(deadline, r.order[0].Deadline)
}

func TestRoundsStayShortWhateverACallCosts(t *testing.T) {
	r := newRig(t, 100, 1<<30)
	for _, r.cost = range []time.Duration{10 * time.Microsecond, 200 * time.Microsecond, 20 * time.Microsecond} {
		for range 200 {
			for shard := 0; r.waiting < 2*maxRound; shard++ {
				r.offerWrites(shard%100, batch)
			}
			r.round(r.took)
			r.finishAll()
		}
		r.InEpsilon(roundTime, r.took, 0.1)
		r.True(r.Pressure().Overloaded)
	}
	for r.round(r.took) > 0 {
		r.finishAll()
	}
	r.False(r.Pressure().Overloaded)
	r.Zero(r.refused)
}

func TestWorkInProgressFollowsWhatIsFinished(t *testing.T) {
	const step = 10 * time.Millisecond
	r := newRig(t, 1, 1<<30)
	for _, perStep := range []int{50, 10} {
		for range 1000 {
			r.round(step)
			r.offerWrites(0, 100)
			r.finish(0, perStep)
		}
		r.InEpsilon(perStep*int(timeout.InProgress/step), len(r.open[0]), 0.1)
	}
}

func TestPagesAreChargedForTheLargestAnswer(t *testing.T) {
	const memory = 32 << 20
	r := newRig(t, 100, memory)
	for i := range 1000 {
		c := call.New(page, r)
		c.AllowPage()
		r.offerCall(0, i%100, c)
	}
	r.round(time.Millisecond)
	r.NotEmpty(r.order)
	r.LessOrEqual(len(r.order)*api.MaxPageSize, memory/2)
	r.False(r.Due())
	r.True(r.LacksMemory())
}

func TestPagesThatWaitForTheDiskLeaveRoomForWrites(t *testing.T) {
	const memory, pages = 32 << 20, 200
	r := newRig(t, 100, memory)
	for i := range pages {
		r.offer(i%100, page)
	}
	r.round(time.Millisecond)
	r.offerWrites(0, 1)
	r.Len(r.order, pages+1)
}

func TestCallsThatWaitShareTheirMemoryWithAllOthers(t *testing.T) {
	const shards = 8
	for _, parked := range []int{0, 1000, 1 << 20} {
		r := newRig(t, shards, 32<<20)
		r.round(time.Millisecond)
		for i := range minInProgress {
			r.offerWrites(i%shards, 1)
		}
		r.Begin(Round{Parked: parked, Congested: true}, nil)
		for i := range 2 * r.capacity {
			r.offerAs(call.Sender(1+i), i%shards, write(r.now.Cluster))
		}
		p := r.Pressure()
		r.Positive(p.InProgress)
		r.LessOrEqual(p.Waiting+p.InProgress+min(parked, 1000), r.capacity)
		r.GreaterOrEqual(p.Waiting, r.capacity/2, "shards without owners don't take all")
	}
}

func TestARoundsGoroutinesShareTheRoomToWait(t *testing.T) {
	const lanes = 4
	r := newRig(t, lanes, 32<<20)
	var all []*Allowance
	for _, s := range r.shards {
		a := r.NewAllowance()
		for range r.capacity / 2 {
			a.Offer(s, call.New(write(r.now.Cluster), r))
		}
		all = append(all, a)
	}
	for _, a := range all {
		r.Collect(a)
	}
	r.Equal(r.capacity, r.Pressure().Waiting)
}

func TestAHotShardLeavesRoomForOthers(t *testing.T) {
	r := newRig(t, 2, 32<<20)
	r.offerWrites(0, r.capacity)
	r.Equal(r.capacity/2, r.refused)
	r.now.Cluster++
	younger := r.offer(1, write(r.now.Cluster))
	r.round(time.Millisecond)
	r.True(slices.Contains(r.order, younger))
}

func TestAHotShardAloneIsNotStarvedByTheRoundsOwnCosts(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	r.cost = 10 * time.Microsecond
	admitted := 0
	for range 300 {
		r.offerWrites(0, 2*maxRound-r.waiting)
		r.took += roundTime
		admitted = r.round(r.took)
		r.finishAll()
	}
	r.Greater(time.Duration(admitted)*r.cost, roundTime)
}

func TestOnlyALongQueueForSeveralShardsHoldsClientsBack(t *testing.T) {
	r := newRig(t, hotShards, 1<<30)
	for shard := range hotShards {
		r.Equal(r.capacity, r.Pressure().Room)
		r.offerWrites(shard, 3*minInProgress)
		r.round(time.Millisecond)
	}
	r.Less(r.Pressure().Room, minInProgress)
}

func TestAStalledShardIsGivenNothingAndHoldsUpNobody(t *testing.T) {
	r := newRig(t, 2, 1<<30)
	r.offerWrites(0, 3*minInProgress)
	for r.round(time.Millisecond) > 0 {
	}
	r.offerWrites(1, 1)
	r.False(r.Due(), "the node is full")

	r.Equal(1, r.round(timeout.InProgress+time.Millisecond))
	r.Len(r.open[1], 1)
	r.False(r.Due() || r.Pressure().Overloaded)
	r.finish(0, minInProgress)
	r.True(r.Due())
}

func TestACallThatCannotBeFinishedInTimeIsRefused(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	r.offerWrites(0, 10)
	r.Zero(r.round(timeout.Call - timeout.ToFinish))
	r.Equal(10, r.refused)
	r.Zero(r.waiting)
}

func TestAReadIsNotStarvedByOldRetries(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	var read *call.Call
	for began := r.now.Mono; !slices.Contains(r.order, read); r.round(10 * time.Millisecond) {
		r.Less(r.now.Mono-began, timeout.Call-timeout.ToFinish)
		r.finish(0, 100)
		for r.waiting < 3*minInProgress {
			r.offer(0, write(r.now.Cluster-10e6))
		}
		if read == nil && r.oldest != 0 {
			read = r.offer(0, page)
		}
	}
}

func TestWithdrawnCallsKeepTheirOrder(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	var calls []*call.Call
	for range 2 * minInProgress {
		calls = append(calls, r.offer(0, write(epoch)))
	}
	r.Begin(Round{}, func(*Shard) {})
	r.Equal(calls, r.allowance.Withdraw(r.shards[0]))
	r.finish(0, 0)
	r.Zero(r.waiting + r.inProgress.Work + r.inProgress.Bytes)
}

func TestWaitersComeOutInOrder(t *testing.T) {
	var s Shard
	for i := range uint64(1000) {
		s.push(waiter{rank: i * 7919 % 300}, 0, 0)
	}
	for last := s.pop(); len(s.lines) > 0; {
		next := s.pop()
		require.True(t, last.before(&next))
		last = next
	}
}

// BenchmarkLongQueue is what a hot shard's call pays for its wait.
func BenchmarkLongQueue(b *testing.B) {
	var s Shard
	for rank := uint64(0); b.Loop(); rank++ {
		if s.push(waiter{rank: rank + rank*7919%1000}, 0, 0); len(s.unnamed.waiting) > 50_000 {
			s.pop()
		}
	}
}

func TestALastingFloodOfReadsShutsOutNoWrite(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	r.limits.table.Set(limit.OwnerCalls, 2)
	flood := func(d time.Duration) {
		for range d / (50 * time.Millisecond) {
			for range 3 {
				r.offer(0, page)
			}
			r.finishAll()
			r.round(50 * time.Millisecond)
		}
	}
	flood(time.Minute)
	var sent []*call.Call
	for seq := r.now.Cluster; len(sent) < 2; flood(timeout.Call) {
		sent = append(sent, r.offer(0, write(seq)))
	}
	r.True(slices.Contains(r.order, sent[0]) || slices.Contains(r.order, sent[1]))
}

func TestALookUpOfAnOldIDGoesAheadOfNoWrite(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	r.limits.table.Set(limit.OwnerCalls, 1)
	r.offer(0, write(epoch-2))
	waiting := r.offer(0, write(epoch-1))
	lookUp := r.offer(0, &api.Request{Request: &api.Request_Outcome{Outcome: &api.WriteID{Seq: epoch - uint64(12*time.Hour.Microseconds())}}})
	for range 3 {
		r.finishAll()
		r.round(time.Millisecond)
	}
	r.Equal([]*call.Call{waiting, lookUp}, r.order[1:])
}

// After a long outage such writes get no final answer for minutes, and keep coming.
func TestWritesPastTheirWindowShutOutNoNewOne(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	r.limits.table.Set(limit.OwnerCalls, 2)
	flood := func(d time.Duration) {
		for range d / (10 * time.Millisecond) {
			for r.waiting < 20 {
				r.offer(0, write(epoch-uint64(time.Hour.Microseconds())))
			}
			r.finishAll()
			r.round(10 * time.Millisecond)
		}
	}
	flood(time.Second)
	fresh := r.offer(0, write(r.now.Cluster))
	flood(timeout.Call)
	r.True(slices.Contains(r.order, fresh))
}

// An outbox that was offline sends such a write, or its cancel.
func TestALateRetryPutsNoFloodOfReadsAheadOfWrites(t *testing.T) {
	r := newRig(t, 1, 1<<30)
	r.limits.table.Set(limit.OwnerCalls, 2)
	for range 10 {
		r.offer(0, page)
	}
	r.round(time.Millisecond)
	r.offer(0, write(epoch-uint64(10*time.Minute.Microseconds())))
	r.round(time.Millisecond)
	flood := func(d time.Duration) {
		for range d / (10 * time.Millisecond) {
			for r.waiting < 80 {
				r.offer(0, page)
			}
			r.finishAll()
			r.round(10 * time.Millisecond)
		}
	}
	flood(time.Second)
	fresh := r.offer(0, write(r.now.Cluster))
	flood(time.Second)
	r.True(slices.Contains(r.order, fresh))
}

type lastResponse struct{ *api.Response }

func (l *lastResponse) Reply(response *api.Response) { l.Response = response }

// A new owner has finished nothing lately, so that says nothing of how soon it will have room.
func TestARefusalAsksForNoLongerAPauseThanCallsHaveBeenQueueing(t *testing.T) {
	r := newRig(t, 1, 32<<20)
	pause := func() time.Duration {
		var last lastResponse
		for last.Response == nil {
			r.offerCall(0, 0, call.New(write(r.now.Cluster), &last))
		}
		return time.Duration(last.RetryAfterMicros) * time.Microsecond
	}
	r.Equal(timeout.Overloaded, pause())
	r.round(time.Millisecond)
	r.round(time.Second)
	r.Equal(time.Second, pause())
}
