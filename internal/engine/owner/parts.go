package owner

import (
	"fmt"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// Package lock has the rules for a write with parts. An owner has three roles in them. As a home, it gets the votes (parts_attempt.go),
// decides (parts_home.go), and then queues the ends of the locks (parts_ends.go). As a part's shard, it votes and takes ends (parts_vote.go).
// Meanwhile it keeps the locks (parts_locks.go), has other calls wait for them (parts_waiters.go), and asks their homes about them (parts_asks.go).
// Where follow-ups meet such writes, see parts_reserved.go, parts_deferred.go and parts_trails.go.

// patience is how long another shard may say nothing before that counts against it, and clients are told LOCKED.
// It ends no attempt and no lock. It is a second, or longer while this node is slow itself.
func (o *Owner) patience() time.Duration { return timeout.Scaled(time.Second, o.env.Delay) }

func (o *Owner) isOverdue(since time.Duration) bool { return o.env.Now.Mono-since >= o.patience() }

// isEnding reports whether a task that waits must be told so now. TIMED_OUT would send its client to another node.
func (o *Owner) isEnding(t *task) bool {
	return !t.answered() && t.call.Deadline-o.env.Now.Mono < timeout.ToFinish
}

// parts is what an owner knows of writes with parts, pending entries included. It is complete once the follow-ups are known.
type parts struct {
	home     home
	ends     ends
	locks    locks
	deferred deferrals
	trails   trails
	// announced is set while the log has the numbers of slots.
	announced bool
}

// needParts is for an owner whose follow-ups are known, or that is about to read them.
func (o *Owner) needParts() *parts {
	if o.parts == nil {
		o.parts = &parts{home: newHome(o), ends: newEnds(o), locks: newLocks(o), trails: newTrails(o)}
		o.parts.deferred = deferrals{owner: o, byRecord: map[uint64]*deferredList{}}
		o.env.withParts = append(o.env.withParts, o)
	}
	return o.parts
}

// loadParts reads the locks, and then the follow-ups, among whose slots the ends are.
func (o *Owner) loadParts() {
	o.followUps = newFollowUps(o)
	p := o.needParts()
	var locks []*lock.Lock
	var deferred []*lock.Deferred
	var trails []*lock.Trail
	o.load(func(store state.Reader) error {
		counts, err := readPrivate(store, o.shard, followup.LockSlotsKey(), lock.ReadSlots)
		if err == nil {
			locks, err = readSlots(store, o.shard, counts.Locks, followup.LockKey, lock.Read)
		}
		if err == nil {
			deferred, err = readSlots(store, o.shard, counts.Deferred, followup.DeferredKey, lock.ReadDeferred)
		}
		if err == nil {
			trails, err = readSlots(store, o.shard, counts.Trails, followup.TrailKey, lock.ReadTrail)
		}
		return err
	}, func() {
		p.announced = true
		p.locks.start(locks)
		p.deferred.start(deferred)
		p.trails.start(trails)
		o.loadFollowUps()
	})
}

// tick does nothing if p is nil.
func (p *parts) tick() {
	if p != nil {
		p.home.tick()
		p.ends.tick()
		p.locks.tick()
		p.deferred.tick()
		p.trails.tick()
	}
}

// setAside lets a task wait for other shards without holding a place in admission, where it could keep out the very
// prepare or commit that it waits for. If too many tasks wait so, it answers the task and returns false.
// The fellows that wait for the same thing count twice, so they leave as many places as they take.
func (o *Owner) setAside(t *task, fellows int) (waits bool) {
	if o.env.Limits.Reached(limit.AsideCalls, o.tasks.aside+fellows) {
		o.answer(t, api.Refusal(api.Cause_OVERLOADED, "too many calls are waiting for writes with parts"))
		return false
	}
	o.tasks.setAside(t)
	return true
}

// resume takes up a task that has waited, whether it logs or reads.
func (o *Owner) resume(t *task) {
	if t.answered() {
		return
	}
	if o.tasks.takeBack(t); logs(t.call) {
		o.decide(t)
	} else {
		o.read(t)
	}
}

func (ts *tasks) setAside(t *task) {
	t.aside, ts.aside, ts.charge = true, ts.aside+1, ts.charge.Minus(t.call.Charge())
}

// takeBack undoes setAside, if t was set aside.
func (ts *tasks) takeBack(t *task) {
	if t.aside {
		t.aside, ts.aside, ts.charge = false, ts.aside-1, ts.charge.Plus(t.call.Charge())
	}
}

func lockedAnswer(format string, args ...any) *api.Answer {
	return api.Refusal(api.Cause_LOCKED, fmt.Sprintf(format, args...))
}
