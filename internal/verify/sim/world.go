// Package sim runs whole clusters on one goroutine, under faults that a seed picks.
//
// The cores, Raft and the shared log are the production code. The network,
// the disks, the clocks, the catalog and the clients are simulated. A run has
// two parts: faults, during which every promise is checked as it is made, and
// then calm, in which the cluster must mend itself. A seed replays exactly.
package sim

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/limit"
)

// Result is what a run came to.
type Result struct {
	// Failure is the first promise that was broken, or nil.
	Failure *Failure
	// Digest covers every packet and reply, and when it was sent.
	Digest uint64
	// Reached counts the rare things that happened.
	Reached map[Mark]int
	// Elapsed is in simulated time.
	Elapsed time.Duration
}

// ExpiringSeeds is the first of the seeds whose clients give records a time to live.
const ExpiringSeeds = 1_000_000_000_000_000_000

// CrowdedSeeds is the first of the seeds that also slow links down, when a node is away.
const CrowdedSeeds = 2 * ExpiringSeeds

// RealStoreSeeds is the first of the seeds that run package store in place of its model.
const RealStoreSeeds = 3 * ExpiringSeeds

// TightSeeds is the first of the seeds that shrink the engine's limits, and damage logs where no peer has witnessed it.
const TightSeeds = 4 * ExpiringSeeds

// FollowUpSeeds is the first of the seeds whose writes have follow-ups. Some also shrink the limits, or run package store.
const FollowUpSeeds = 5 * ExpiringSeeds

// ClockSeeds is the first of the seeds in which any number of clocks go wrong, in longer runs with expiry.
const ClockSeeds = 7 * ExpiringSeeds

// MixedClockSeeds is the first of those that also have follow-ups or feeds, whose notes and cursors go by shard time.
const MixedClockSeeds = ClockSeeds + ExpiringSeeds/10

// FeedSeeds is the first of the seeds that trim, delete and follow histories. Some also shrink the limits, or run package store.
const FeedSeeds = 8 * ExpiringSeeds

// MixedSeeds is the first of the FeedSeeds whose clients use follow-ups too.
const MixedSeeds = FeedSeeds + ExpiringSeeds/10

// Run runs one seed. If log is not nil, it tells the story there.
// A seed with a minority away is played twice: first without the balancer's hold on the keepers, and then with it.
func Run(seed uint64, log io.Writer) Result {
	if formatPlanOf(seed) <= upgradedFormat {
		return runOnce(seed, false, log)
	}
	hasty := runOnce(seed, true, log)
	if hasty.Failure != nil {
		return hasty
	}
	both := runOnce(seed, false, log)
	both.Digest, both.Elapsed = both.Digest+hasty.Digest, both.Elapsed+hasty.Elapsed
	for mark, count := range hasty.Reached {
		both.Reached[mark] += count
	}
	return both
}

func runOnce(seed uint64, hasty bool, log io.Writer) Result {
	if seed/ExpiringSeeds == DisasterSeeds/ExpiringSeeds {
		return runDisaster(seed, hasty, log)
	}
	if seed/ExpiringSeeds == ForkSeeds/ExpiringSeeds && seed >= RehearsalSeeds {
		return runRehearsal(seed, hasty, log)
	}
	if seed/ExpiringSeeds == ForkSeeds/ExpiringSeeds {
		return runFork(seed, hasty, log)
	}
	if seed/ExpiringSeeds == ClockSeeds/ExpiringSeeds && seed >= TrustSeeds {
		return runWithTrust(seed, hasty, log)
	}
	if seed/ExpiringSeeds == ClockSeeds/ExpiringSeeds && seed >= SettingSeeds {
		return runWithSettings(seed, hasty, log)
	}
	if seed/ExpiringSeeds == FollowUpSeeds/ExpiringSeeds && seed >= ImportSeeds {
		return runWithImports(seed, hasty, log)
	}
	dice := newDice(seed)
	shape := drawShape(dice)
	shape.hasty = hasty
	shape.strict = isStrict(seed)
	if seed%3 == 1 {
		shape.fewLanes = seed
	}
	if seed >= ExpiringSeeds {
		shape.expiry = pick(dice, 0.05, 0.2, 0.6)
	}
	if seed >= ExpiringSeeds && seed%2 == 1 {
		// Simulated heads are small, and would never be patched.
		shape.limits[limit.WholeHeadBytes] = 1
	}
	if seed < CrowdedSeeds && seed%3 == 2 {
		shape.useWrongClocks(dice)
	}
	if seed/ExpiringSeeds == TightSeeds/ExpiringSeeds {
		shape.tighten(dice)
	}
	if seed/ExpiringSeeds == FollowUpSeeds/ExpiringSeeds {
		shape.useFollowUps(dice)
	} else if seed/ExpiringSeeds == FeedSeeds/ExpiringSeeds {
		shape.useFeeds(dice)
		if seed >= MixedSeeds {
			shape.followUps = 0.5
		}
		if seed >= ChangeSeeds {
			shape.useChanges(dice)
		}
	} else if seed/ExpiringSeeds == RealStoreSeeds/ExpiringSeeds {
		shape.useRealStore(dice)
		shape.store.shares = sharesCheckpoints(seed)
	} else if seed/ExpiringSeeds == ClockSeeds/ExpiringSeeds {
		if seed >= MixedClockSeeds {
			pick(dice, shape.useFollowUps, shape.useFeeds)(dice)
		}
		shape.spoilAnyClocks(dice)
	} else if seed >= CrowdedSeeds {
		shape.faults = append(shape.faults, slices.Repeat([]string{"crowd"}, 1+len(shape.faults)/4)...)
		shape.think /= 4
	}
	return newWorld(shape, dice, log).play(func(w *world) {
		w.startClients()
		w.startFaults()
		w.runFor(w.shape.faultTime)
		w.runUntil(func() bool { return w.now >= w.zombieUntil })
		w.settle()
		if w.shape.lameMinority {
			w.awaitSearches()
			w.outlastMinority()
			w.settle()
		}
		if seed/ExpiringSeeds == TightSeeds/ExpiringSeeds {
			w.blankLoneTail()
			w.settle()
		}
		if seed < CrowdedSeeds && seed%2 == 0 {
			w.awaitSearches()
			w.outliveADeath()
			w.settle()
		}
	})
}

// world is a cluster, its clients and the checkers that watch them.
type world struct {
	shape shape
	dice  dice
	log   io.Writer
	// limits is shared by all nodes.
	limits *limit.Table

	now    time.Duration
	agenda agenda
	// calm is set once the faults have stopped.
	calm        bool
	zombieUntil time.Duration
	// darkUntil keeps one go-dark from spoiling another.
	darkUntil time.Duration
	// trustsDisks is set while the operator is bound by cluster.TrustDisks.
	trustsDisks bool
	// recoveryIsDue is set until a forced recovery with follow-ups is over.
	recoveryIsDue bool

	// A copy of the cluster numbers its new disks from firstDisk, and has each shard's last term before it in forkedAt: see fork.go.
	firstDisk int
	forkedAt  []uint64
	// divided keeps clients away, while enough of a copy's disks are back to serve its history.
	divided bool

	machines []*machine
	disks    map[cluster.DiskID]*disk
	stores   []*realStore
	network  network
	// layouts has every version of the catalog, oldest first.
	layouts []*cluster.Map

	keys     []string
	clients  []*client
	writes   map[writeID]*write
	attempts []*attempt
	// overdueFrom is the oldest attempt that may still be owed a reply.
	overdueFrom int

	// load is nil unless work takes time. See load.go.
	load *loadRun

	// followUps has every one that was drafted, by the text of its event.
	followUps map[string]*followUp
	// partChance is the chance that a write has parts. Those are among the follow-ups.
	partChance float64
	// lineages has the ledger that each was first shown from.
	lineages    map[lineage]*ledger
	consumers   []*consumer
	subscribers []*subscriber

	// files are those that are being imported, and imported has their records that exist.
	files    []*importFile
	imported map[string]*importedRecord

	ledgers []*ledger
	time    timeline

	digest  *xxhash.Digest
	reached map[Mark]int
	failure *Failure
}

func newWorld(shape shape, dice dice, log io.Writer) *world {
	if shape.hasStreams() {
		shape.useStreams()
	}
	return &world{
		shape:     shape,
		dice:      dice,
		log:       log,
		limits:    shape.newLimits(),
		disks:     make(map[cluster.DiskID]*disk),
		writes:    make(map[writeID]*write),
		followUps: make(map[string]*followUp),
		imported:  make(map[string]*importedRecord),
		lineages:  make(map[lineage]*ledger),
		digest:    xxhash.New(),
		reached:   make(map[Mark]int),
	}
}

// play founds the cluster and runs a story on it, up to the first failure.
func (w *world) play(story func(*world)) (result Result) {
	defer func() {
		if cause := recover(); cause != nil && w.failure == nil {
			w.failure = &Failure{Property: NoPanic, At: w.now, Detail: fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
		for _, s := range w.stores {
			s.process.ended = true
			s.close()
		}
		w.reachByLimits()
		result = Result{Failure: w.failure, Digest: w.digest.Sum64(), Reached: w.reached, Elapsed: w.now}
	}()
	w.logf("%+v", w.shape)
	w.found()
	w.planUpgrade()
	w.startAway()
	w.every(time.Second/2, w.checkOverdue)
	if w.load == nil {
		w.every(watchPeriod, w.watchContacts)
		w.every(watchPeriod, w.tendSubscribers)
	}
	story(w)
	if w.calm && w.shape.hasStreams() {
		w.checkStreams()
	}
	return result
}

func (w *world) logf(format string, args ...any) {
	if w.log != nil {
		fmt.Fprintf(w.log, "%10.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) addToDigest(data []byte) {
	var at [8]byte
	binary.LittleEndian.PutUint64(at[:], uint64(w.now))
	if w.shape.feeds > 0 {
		// These records have several fields of a kind, which are encoded in the random order of a map.
		data = slices.Clone(data)
		slices.Sort(data)
	}
	_, _ = w.digest.Write(at[:]) // A digest takes everything.
	_, _ = w.digest.Write(data)
}

// after runs do once delay has passed.
func (w *world) after(delay time.Duration, do func()) {
	w.agenda.added++
	heap.Push(&w.agenda, &event{at: w.now + delay, order: w.agenda.added, do: do})
}

func (w *world) every(period time.Duration, do func()) {
	w.after(period, func() {
		do()
		w.every(period, do)
	})
}

// step runs the next event, or the next round of some node.
func (w *world) step() {
	at := w.agenda.events[0].at
	var next *process
	for _, m := range w.machines {
		if p := m.process; p != nil && p.roundAt < at {
			at, next = p.roundAt, p
		}
	}
	w.now = at
	if next != nil {
		next.round()
	} else {
		heap.Pop(&w.agenda).(*event).do()
	}
}

func (w *world) runFor(d time.Duration) {
	over := false
	w.after(d, func() { over = true })
	w.runUntil(func() bool { return over })
}

func (w *world) runUntil(done func() bool) {
	for !done() {
		w.step()
	}
}

type event struct {
	at    time.Duration
	order uint64
	do    func()
}

// agenda is a heap of events. Those for one moment run in the order they were added.
type agenda struct {
	events []*event
	added  uint64
}

func (a *agenda) Len() int      { return len(a.events) }
func (a *agenda) Swap(i, j int) { a.events[i], a.events[j] = a.events[j], a.events[i] }
func (a *agenda) Push(e any)    { a.events = append(a.events, e.(*event)) }

func (a *agenda) Less(i, j int) bool {
	x, y := a.events[i], a.events[j]
	return x.at < y.at || x.at == y.at && x.order < y.order
}

func (a *agenda) Pop() any {
	last := a.events[len(a.events)-1]
	a.events = a.events[:len(a.events)-1]
	return last
}

// dice is a run's only source of chance.
type dice struct {
	*rand.Rand
	// dark is set for the seeds of any family that have Darkness added.
	dark bool
	// format is set by adding InNewestFormat or Upgrading to a seed of any family.
	format formatPlan
	// parts is set by adding WithParts as well, and format9 by InFormat9.
	parts, format9 bool
	// turns is set by adding WithTurns.
	turns bool
}

func newDice(seed uint64) dice {
	return dice{rand.New(rand.NewPCG(seed, 0x77617962696c6c)), seed/Darkness%2 == 1, formatPlanOf(seed), hasParts(seed), isInFormat9(seed), hasTurns(seed)}
}

// newShapeDice is for a story that is played twice from the seed's own dice, and so needs others to draw its shape.
func newShapeDice(seed uint64) dice {
	d := newDice(^seed)
	d.format, d.parts, d.format9, d.turns = formatPlanOf(seed), hasParts(seed), isInFormat9(seed), hasTurns(seed)
	return d
}

func (d dice) chance(p float64) bool { return p > 0 && d.Float64() < p }

func (d dice) between(low, high time.Duration) time.Duration {
	return low + time.Duration(d.Int64N(int64(high-low)+1))
}

// upTo is mostly far below limit, so that short and long spans both come up.
func (d dice) upTo(limit time.Duration) time.Duration {
	return d.between(0, limit>>d.IntN(6))
}

func pick[T any](d dice, choices ...T) T { return choices[d.IntN(len(choices))] }
