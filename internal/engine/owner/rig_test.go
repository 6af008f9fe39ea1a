package owner_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/engine/owner"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/cache"
	"github.com/parcelwise/waybill/internal/storage/state"
)

const (
	window = 15 * time.Minute
	keep   = time.Hour
	// start is cluster time when a test begins.
	start = 1_800_000_000_000_000
)

// rig plays Raft and the disk for one shard. Nothing commits and no read
// finishes until the test says so.
type rig struct {
	// room is how many more entries the link takes.
	room int

	t     testing.TB
	now   clock.Now
	env   *owner.Env
	store *state.Memory
	owner *owner.Owner

	applied owner.Applied
	log     [][]byte
	loads   []load
	reads   uint64
}

type load struct {
	read func(state.Reader) error
	done func()
}

func newRig(t testing.TB) *rig {
	r := &rig{t: t, room: anyNumber, now: clock.Now{Mono: time.Second, Cluster: start, Covered: math.MaxInt64}, store: state.NewMemory()}
	heads, err := cache.New(1, 4<<20)
	require.NoError(t, err)
	r.env = &owner.Env{
		Now:    &r.now,
		Policy: once.Policy{Window: window, KeepOutcomes: keep},
		Cache:  heads[0],
		Lacks:  r.store.Lacks,
		Limits: &limit.Table{},
		Load: func(_ uint32, read func(state.Reader) error, done func()) {
			r.loads = append(r.loads, load{read, done})
		},
	}
	r.env.LoadHead, r.env.Scan = r.env.Load, r.env.Load
	r.env.LoadLong = func(shard uint32, _ call.Sender, _ int, _ func() bool, read func(state.Reader) error, done func()) {
		r.env.Load(shard, read, done)
	}
	r.owner = owner.New(r.env, 0, r.applied)
	return r
}

// attempt is a call and its response, once it has one.
type attempt struct {
	t        testing.TB
	response *api.Response
}

func (a *attempt) Reply(response *api.Response) {
	require.Nil(a.t, a.response, "a call was answered twice")
	a.response = response
}

func (a *attempt) answer() *api.Answer {
	a.t.Helper()
	require.NotNil(a.t, a.response, "no answer")
	return a.response.GetAnswer()
}

func (a *attempt) total() int64 {
	a.t.Helper()
	require.Equal(a.t, api.Outcome_APPLIED, a.answer().Outcome, a.answer().Reason)
	return a.answer().Results[0].GetTotal()
}

func (r *rig) submit(request *api.Request) *attempt {
	a := &attempt{t: r.t}
	c := call.New(request, a)
	c.Deadline = r.now.Mono + timeout.Call
	r.owner.Submit(c)
	return a
}

func addOne(client string, seq, after uint64) *api.WriteRequest {
	add := &api.Op{Op: &api.Op_Add{Add: &api.Add{Field: "bags", Amount: 1}}}
	return &api.WriteRequest{Client: client, Seq: seq, After: after, Key: "hub", Ops: []*api.Op{add}}
}

func (r *rig) send(w *api.WriteRequest) *attempt {
	return r.submit(&api.Request{Request: &api.Request_Write{Write: w}})
}

func (r *rig) write(seq, after uint64) *attempt { return r.send(addOne("scanner", seq, after)) }

func id(seq uint64) *api.WriteID { return &api.WriteID{Client: "scanner", Seq: seq, Key: "hub"} }

func (r *rig) cancel(seq uint64) *attempt {
	return r.submit(&api.Request{Request: &api.Request_Cancel{Cancel: id(seq)}})
}

func (r *rig) lookUp(seq uint64) *attempt {
	return r.submit(&api.Request{Request: &api.Request_Outcome{Outcome: id(seq)}})
}

func (r *rig) read() *attempt {
	return r.submit(&api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: "hub"}}})
}

// readDisk runs the waiting loads, and returns what delivers their results.
func (r *rig) readDisk() (deliver func()) {
	loads := r.loads
	r.loads = nil
	for _, l := range loads {
		require.NoError(r.t, l.read(r.store))
	}
	return func() {
		for _, l := range loads {
			l.done()
		}
	}
}

// propose finishes all loads, and puts what the owner then has into the log.
func (r *rig) propose() {
	r.env.ResumeWaiting(func(uint32) {})
	for len(r.loads) > 0 {
		r.readDisk()()
	}
	require.NoError(r.t, r.owner.Propose(r.hasRoom, func(data []byte) error {
		r.room--
		r.log = append(r.log, append([]byte(nil), data...))
		return nil
	}))
}

const anyNumber = math.MaxInt

func (r *rig) hasRoom() bool { return r.room > 0 }

func (r *rig) dropProposals() error {
	return r.owner.Propose(r.hasRoom, func([]byte) error { return errors.New("dropped") })
}

func (r *rig) confirmReads() {
	r.reads++
	r.owner.AskToConfirm(r.reads)
	r.owner.Confirmed(r.reads)
}

// applyNext applies the oldest entry in the log, and drops the records that it allows to go.
func (r *rig) applyNext() {
	data := r.log[0]
	r.log = r.log[1:]
	reader := entry.Read(data)
	for w := (entry.Write{}); reader.Next(&w); {
		r.applied.Highest = max(r.applied.Highest, w.Seq)
	}
	r.applied.Times, r.applied.Got = reader.Times, clock.Moment(r.now.Stopwatch)
	r.store.Apply(0, data)
	summary := state.Summary{KeptFrom: reader.Times.KeptFrom}
	require.NoError(r.t, r.store.BeginCheckpoint(state.Checkpoint{Summaries: []state.Summary{summary}})())
}

func (r *rig) commitNext() {
	r.applyNext()
	r.owner.Applied()
}

// settle lets everything finish that can.
func (r *rig) settle() {
	r.confirmReads()
	for r.propose(); len(r.log) > 0; r.propose() {
		r.commitNext()
	}
}

func (r *rig) settled(a *attempt) *attempt {
	r.settle()
	return a
}

// failOver starts a new owner, in whose log the first `kept` pending entries survived.
func (r *rig) failOver(kept int) {
	r.owner.Resign()
	for range kept {
		r.applyNext()
	}
	r.log = nil
	r.owner = owner.New(r.env, 0, r.applied)
}

func (r *rig) wait(d time.Duration) {
	r.now.Mono += d
	r.pass(d)
	r.owner.Tick()
}

// pass moves the time on as most nodes bear it out, and runs no timer.
func (r *rig) pass(d time.Duration) {
	r.now.Cluster += uint64(d.Microseconds())
	r.now.Stopwatch += uint64(d.Microseconds())
}

func (r *rig) bags() int64 {
	return r.settled(r.read()).response.GetRecord().GetCounters()["bags"]
}
