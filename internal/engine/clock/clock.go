package clock

import (
	"math/rand/v2"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Times are in µs here, unless their type says otherwise.
const (
	// steering is the most that a guess runs fast or slow: one part in a hundred, well inside the window's grace of one in fifteen.
	steering = 100
	// tolerance is more than sound wall clocks differ.
	tolerance = 500_000
	// slack is the longest step of a clock that is neither a pause nor a leap.
	slack = 1_000_000
	// wariness is how long a node waits for better rows, if the first that count leave a doubt.
	wariness = 2_000_000
	// leastLease outlasts the delays of any overload in which nodes stay in contact.
	leastLease = 10 * time.Second
	// lastWall is the year 2100. Cluster time never goes back, and ids end in 2200, so a wall clock that shows more counts as one that was never set.
	lastWall = 4_102_444_800_000_000
)

// Lease returns the cluster lease: the oldest that the rows may be by which a node serves. It is the window's grace, as a rule.
func Lease(window time.Duration) time.Duration { return max(window/15, leastLease) }

// Lead returns the most that the time of one of so many nodes may pass a time that half have reached.
func Lead(nodes int) time.Duration { return time.Duration(scaleOf(nodes)) * timeout.Longest }

// Now is one moment on a node's clocks.
type Now struct {
	// Mono is the time since the process started. It measures every wait.
	Mono time.Duration
	// Cluster is in microseconds since 1970, or 0 until the node first tells it. It never goes back.
	Cluster uint64
	// Stale means that the node has lost the time, and Cluster is the last that it had. That will do for the calls that had arrived by then.
	Stale bool
	// Late means that old rows hold Cluster back. The node serves by it, but a client that took it would lose as much of its window.
	Late bool
	// Behind is how many µs that probably is. A fast clock behind a slow link looks the same, so nothing may be logged by it.
	Behind uint64
	// These two only rise, in µs since the process started. Stopwatch has surely passed, give or take
	// a thousandth. Jumped sums the steps by which cluster time has outrun the monotonic clock.
	Stopwatch, Jumped uint64
	// Jumps has the latest of those steps.
	Jumps *Jumps
	// Moment is the present one. Until the time is settled it is past the stopwatch, which may yet catch up.
	Moment Moment
	// Covered is a Mono before which no write was acknowledged with a later time than Cluster.
	Covered time.Duration
	// Leapt is the Mono after the last step that may have been a leap. A wait that began before it may have been shorter than it seems.
	Leapt time.Duration
}

// Sure reports whether the node knows what time it is.
func (n Now) Sure() bool { return n.Cluster != 0 && !n.Stale }

// Told returns the time for clients, or 0 if the node has none that is up to date.
func (n Now) Told() uint64 {
	if n.Stale || n.Late {
		return 0
	}
	return n.Cluster
}

// Clock is all that one node knows of time.
type Clock struct {
	table
	stopwatch stopwatch
	fence     fence
	mark      Mark
	legacy    Legacy
	boot      boot

	now   Now
	floor int64
	// These turn the monotonic clock into cluster time, and into the bounds of most wall clocks. They are as of the last vote.
	offset, wallsLow, wallsHigh int64
	// lag is the age of that vote's rows, and steeredAt the uptime then.
	lag, steeredAt int64
	// doubtful is set if it was a vote of exactly half, or on rows that outlasted the patience. A first such vote waits until waryUntil.
	doubtful  bool
	waryUntil int64
	// While too few rows count, few is how many have since fewSince.
	few      int
	fewSince int64
	// differedAt is when a row last showed another wall clock than ours.
	differedAt int64
	// othersTell is set once a peer is known to tell the time.
	othersTell bool
	// lostAt is when the node started, or last lost the time.
	lostAt time.Duration
	// toldAt is the uptime at which it last had the time.
	toldAt int64
}

// New returns a clock that does not know the time yet. The nonce tells this run of the node from any other.
// The caller leaves saved.BootedAt in only if the machine has stayed up since.
func New(self cluster.NodeID, nonce uint64, layout *cluster.Map, saved Saved) *Clock {
	c := &Clock{floor: int64(saved.Floor), legacy: saved.Legacy, mark: Mark{At: saved.Mark}}
	c.mark.atStart, c.fence.atStart = saved.Mark+saved.Age, int64(saved.Floor+saved.Age)
	c.mark.rebooted = saved.Mark == 0 || saved.Age == 0
	c.own = &row{node: self, boot: uint32(nonce), logged: c.floor}
	c.fence.ahead, c.boot = int64(saved.Ahead), boot{began: saved.BootedAt, run: nonce}
	c.random = rand.New(rand.NewPCG(nonce, 0))
	c.TakeMap(layout)
	return c
}

// Tick begins a round, at which the node's clocks show this.
func (c *Clock) Tick(mono time.Duration, wall uint64) {
	if wall > lastWall {
		wall = uint64(mono.Microseconds())
	}
	own, first := c.own, c.own.mono == 0
	step, walled := mono.Microseconds()-own.mono, int64(wall)-own.wall
	own.mono, own.wall, own.guess, c.now.Mono = own.mono+step, int64(wall), own.guess+step, mono
	if first {
		own.guess, c.lostAt = own.wall, mono
	}
	ran := step
	if first || step > slack {
		ran, own.adrift, c.waryUntil, c.few, c.now.Leapt = 0, true, own.mono+wariness, 0, mono
	}
	if own.uptime, own.heldSince = own.uptime+ran, own.mono; c.now.Cluster != 0 {
		c.now.Moment = c.stopwatch.tick(step)
	}
	if step-walled > slack {
		// The monotonic clock has leapt, or a fast wall clock has been mended. If that was set back in error, little is lost,
		// as the uptime since the node last had the time has surely passed.
		own.guess = min(own.guess, max(own.wall, c.floor, int64(c.now.Cluster)+own.uptime-c.toldAt))
	}
}

// Settle works out the round's time, once its packets are heard. It votes if that is due, or if the node is without the time.
// Contact is the present time-out of package liveness.
func (c *Clock) Settle(due bool, contact time.Duration) {
	if c.patience = c.scale * contact.Microseconds(); due || !c.now.Sure() && c.news {
		c.vote()
	}
	own, now := c.own, &c.now
	if !now.Sure() {
		return
	}
	now.Cluster, c.toldAt = max(now.Cluster, uint64(own.mono+c.offset)), own.uptime
	now.Stopwatch = c.stopwatch.run()
	now.Moment = Moment(now.Stopwatch)
	own.logged = max(own.logged, int64(now.Cluster))
	c.boot.follow(now.Cluster)
	c.mark.Follow(uint64(c.floor), c.Walls(), time.Duration(c.stopwatch.ran)*time.Microsecond)
}

func (c *Clock) vote() {
	own, now := c.own, &c.now
	own.guess = max(own.guess, c.floor)
	lag, enough := c.count()
	c.weighFew(enough)
	// After a start, a pause or a cut, the first rows may be old ones, or of a few wrong nodes. At a start, one slow clock may set the time back by the outage.
	doubtful := lag > c.patience || 2*len(c.counted) == c.voters || c.voters < len(c.rows)
	if !enough || own.mono < c.waryUntil && (doubtful && !c.doubtful || now.Cluster == 0 && !c.othersTell && c.split()) {
		if now.Sure() {
			now.Stale, c.lostAt = true, now.Mono
		}
		c.steeredAt = own.uptime
		return
	}
	c.steer()
	c.floor = max(c.floor, c.reached(func(r *row) int64 { return r.guess }))
	own.guess = max(own.guess, c.floor)
	away := own.adrift || !now.Sure()
	c.stopwatch.vote(&c.table, away)

	best := c.borneOut()
	offset := best - own.mono
	// Late rows may have held the time back by their age, and in the last run by the lease.
	rise, least := offset-c.offset, max(slack, c.lag)
	if now.Cluster == 0 {
		rise, least = c.boot.outrunBy(best), c.lease
	}
	if rise > least {
		now.Jumped += uint64(rise)
		now.Jumps = now.Jumps.with(jump{by: uint64(rise), at: now.Moment})
	}
	c.offset, c.lag, c.doubtful = offset, lag, doubtful
	now.Stale, now.Cluster = false, max(now.Cluster, uint64(own.mono+offset))
	now.Behind = 0
	if lag > c.patience {
		now.Behind = uint64(max(min(own.guess, c.reached(func(r *row) int64 { return r.guess + c.age(r) }))-int64(now.Cluster), 0))
	}
	now.Late = now.Behind > tolerance
	now.Covered = max(now.Covered, time.Duration(c.covered(int64(now.Cluster)))*time.Microsecond)
	c.weighAhead()
	c.crossOutage()
}

// weighFew says until when to be wary. Rows that a smaller map has made enough are not new, and the wait counts from when they were.
func (c *Clock) weighFew(enough bool) {
	if len(c.counted) != c.few {
		c.few, c.fewSince = len(c.counted), c.own.mono
	}
	if enough {
		c.few, c.waryUntil = 0, min(c.waryUntil, c.fewSince+wariness)
	} else {
		c.waryUntil = c.own.mono + wariness
	}
}

// steer keeps the guess between the bounds of most wall clocks, and there abreast of the others if its own is near.
func (c *Clock) steer() {
	own := c.own
	low := c.reached(func(r *row) int64 { return r.wall + c.aged(r, 0) })
	high := -c.reached(func(r *row) int64 { return -(r.wall + c.age(r)) })
	c.wallsLow, c.wallsHigh = min(low, high)-own.mono, high-own.mono
	aim := own.guess
	if max(own.wall-aim, aim-own.wall) <= tolerance {
		aim = c.abreast()
	}
	most := (own.uptime - c.steeredAt) / steering
	own.guess += min(max(min(max(aim, low), high)-own.guess, -most), most)
	c.steeredAt = own.uptime
}

// borneOut returns the nearest time to the guess that the rows allow for. If that is far off, it returns their best time.
func (c *Clock) borneOut() int64 {
	after := func(halvesOfTrips int64) int64 {
		aged := func(r *row) int64 { return r.guess + c.aged(r, halvesOfTrips) }
		return max(c.reached(aged), c.freshReached(aged))
	}
	if near := min(max(c.own.guess, after(0)), after(2)); max(near-c.own.guess, c.own.guess-near) <= tolerance {
		return near
	}
	return after(1)
}

// split reports whether the rows that count disagree, so that more of them could raise the vote.
func (c *Clock) split() bool {
	high := -c.reached(func(r *row) int64 { return -(r.guess + c.held(r)) })
	return high-c.reached(func(r *row) int64 { return r.guess + c.age(r) }) > tolerance/5
}

// Now returns the present moment.
func (c *Clock) Now() Now { return c.now }

// Walls returns the vote on the wall clocks, or 0 while cluster time is unknown.
// Unlike cluster time it follows a step at once, so it is right as soon as most clocks are.
func (c *Clock) Walls() uint64 {
	if !c.now.Sure() {
		return 0
	}
	return uint64(c.own.mono + c.wallsLow)
}

// Witnessed returns the time up to which tokens have ended for good, even if the node does not know the present one. It may be 0.
func (c *Clock) Witnessed() uint64 { return c.mark.At }

// Lost returns for how long the node has not been sure of the time.
func (c *Clock) Lost() time.Duration {
	if c.now.Sure() {
		return 0
	}
	return c.now.Mono - c.lostAt
}

// Logged notes a time that is in one of the node's logs.
func (c *Clock) Logged(time uint64) {
	c.own.logged = max(c.own.logged, int64(time))
	c.floor = max(c.floor, int64(time)-Lead(len(c.rows)).Microseconds())
}
