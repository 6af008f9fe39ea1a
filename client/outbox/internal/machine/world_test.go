package machine

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/parcelwise/waybill/api"
)

const minute, hour, day = 60 * second, 60 * minute, 24 * hour

// world has a cluster, devices and the network between them. It checks each answer and each result.
type world struct {
	cluster
	t    testing.TB
	rand *rand.Rand
	dice
	// timers are sorted by their time.
	timers  []timer
	devices []*device
	lives   []*transcript

	// The link. Each chance is in hundredths. A message that is late may arrive at any later time, and again.
	roundTrip, bytesPerSecond, busyUntil int64
	offline                              bool
	loss, lateness, garbling, diskErrors int
	late                                 []func()
	// fast is the chance that a node tells a time which is ahead by up to ten minutes.
	fast int
	// ahead is how fast the shards' own time is, until a restore sets it back.
	ahead int64
	// parts is the chance that a random scan gets another part.
	parts int
	// refuses is what nodes say to the token, if anything. readOnly tokens may only ask.
	refuses  api.Cause
	readOnly bool
	// intercept, if set, may answer a call in the cluster's place.
	intercept   func(Call) (r *Reply, taken bool)
	maxInFlight int64
	calls       map[string]int
	searches
	// standIns has the ids of the cancels that have stood in for farewells which were given up.
	standIns []Item
}

type timer struct {
	at  int64
	run func()
}

func newWorld(t testing.TB, seed uint64, shards int) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 1)), roundTrip: 30 * millisecond, maxInFlight: 1000, calls: map[string]int{}}
	w.cluster = cluster{dates: newDates(shards), now: 1_800_000_000 * second, window: 15 * minute, keep: day, missed: map[*scan]bool{}}
	w.searches = searches{map[searchBy]int64{}, map[Item]int64{}}
	for range shards {
		w.shards = append(w.shards, &shard{latest: map[string]int64{}, byID: map[Item]int{}})
	}
	return w
}

func (w *world) chance(hundredths int) bool { return w.rand.IntN(100) < hundredths }

func (w *world) after(delay int64, run func()) {
	at := w.now + delay
	w.timers = slices.Insert(w.timers, sort.Search(len(w.timers), func(i int) bool { return w.timers[i].at > at }), timer{at, run})
}

func (w *world) run(duration int64) {
	end := w.now + duration
	for count := 0; len(w.timers) > 0 && w.timers[0].at <= end; count++ {
		if count > 1_000_000 {
			w.t.Fatal("the outbox spins")
		}
		next := w.timers[0]
		w.timers, w.now = w.timers[1:], max(w.now, next.at)
		next.run()
	}
	w.now = end
}

// sleep lets time pass while no device runs, and nothing that is on its way moves.
func (w *world) sleep(duration int64) { w.now += duration }

// drain runs until all files are settled, and returns how long that took.
func (w *world) drain(limit int64) int64 {
	w.t.Helper()
	began := w.now
	for slices.ContainsFunc(w.devices, func(d *device) bool { return d.life != nil && len(d.rows)+len(d.waiting) > 0 }) {
		if w.now-began > limit {
			w.t.Fatalf("writes are still unsettled after %d s", limit/second)
		}
		step := max(10*millisecond, (w.now-began)/20)
		if step > second && !slices.ContainsFunc(w.devices, func(d *device) bool { return d.life != nil && len(d.life.machine.flights) > 0 }) {
			w.sleep(step)
			step = 500 * millisecond
		}
		w.run(step)
	}
	return w.now - began
}

type row struct {
	Write
	scan *scan
}

// file has the unsettled writes.
type file struct {
	rows map[int64]row
	// heard is what the machine has had saved.
	last, heard int64
	past        string
	// ended has the writes that have had their results in this file, or in those that it was copied from.
	ended []*scan
}

// skew is how wrong each device's wall clock is.
const skew = -3 * day

func (f file) copy() file {
	return file{maps.Clone(f.rows), f.last, f.heard, f.past, slices.Clone(f.ended)}
}

// device drives a machine as the libraries do.
type device struct {
	file
	*world
	life           *transcript
	opened, wakeAt int64
	waiting        []waitingPut
	trouble        *Answer
	// A call for one of these keys takes 1.5 s longer.
	slowKeys []string
}

type waitingPut struct {
	*scan
	since int64
}

func (w *world) newDevice(f file) *device {
	d := &device{file: f.copy(), world: w}
	if d.rows == nil {
		d.rows = map[int64]row{}
	}
	w.devices = append(w.devices, d)
	return d
}

// open is also a crash and a restart.
func (d *device) open() *device {
	var writes []Write
	for _, number := range slices.Sorted(maps.Keys(d.rows)) {
		writes = append(writes, d.rows[number].Write)
	}
	config := Config{Name: "van", MaxInFlight: d.maxInFlight, Jitter: 750 + d.rand.Int64N(501), Epoch: d.now + skew - second}
	config.Heard, config.Past = d.heard, d.past
	d.life = newTranscript(config, fmt.Sprint("t", len(d.lives), "x"), writes)
	d.lives, d.opened, d.wakeAt, d.waiting = append(d.lives, d.life), d.now, 0, nil
	d.step()
	return d
}

func (d *device) close() { d.life = nil }

func (d *device) clock() int64 { return d.now - d.opened + second }

func (w *world) newScan(key string) *scan {
	s := &scan{name: fmt.Sprint("scan ", len(w.scans)+1, " of ", key), key: key, size: 200}
	w.scans = append(w.scans, s)
	return s
}

func (d *device) put(scans ...*scan) {
	for _, s := range scans {
		d.waiting = append(d.waiting, waitingPut{s, d.now})
	}
	d.step()
}

// queue adds a row as an older library, or an earlier opening, left it.
func (d *device) queue(s *scan, w Write) {
	d.last++
	w.Number, w.Key, w.With, w.Size = d.last, s.key, s.with, s.size
	s.stream, s.earlier = w.Stream, d.unsettledBeside(s)
	s.behind = slices.Clone(s.earlier)
	for _, other := range d.ended {
		if d.shareAShard(s, other) {
			s.behind = append(s.behind, other)
		}
	}
	d.rows[d.last] = row{w, s}
}

func (w *world) shareAShard(a, b *scan) bool {
	return slices.ContainsFunc(b.keys(), func(key string) bool {
		return slices.ContainsFunc(a.keys(), func(own string) bool { return w.shardOf(own) == w.shardOf(key) })
	})
}

func (d *device) unsettledBeside(s *scan) (scans []*scan) {
	for number := max(d.last-40, 1); number <= d.last; number++ {
		if r, ok := d.rows[number]; ok && d.shareAShard(s, r.scan) {
			scans = append(scans, r.scan)
		}
	}
	return scans
}

func (d *device) wake(at int64) {
	if life := d.life; d.wakeAt <= d.now || at < d.wakeAt {
		d.wakeAt = at
		d.after(at-d.now, func() {
			if d.life == life && d.wakeAt == at {
				d.step()
			}
		})
	}
}

func (d *device) step() {
	var puts []*scan
	for len(d.waiting) > 0 {
		p := d.waiting[0]
		if d.now-p.since < PutWait && d.life.shouldWait(d.clock(), p.key) {
			d.wake(p.since + PutWait)
			break
		}
		d.waiting, puts = d.waiting[1:], append(puts, p.scan)
		d.life.put(d.clock(), d.last+int64(len(puts)), p.key, p.with, p.size)
	}
	out := d.life.step(d.clock())
	if len(out.Saves) > 0 && d.befalls("disk", d.diskErrors) {
		d.life.unsaved()
		d.wake(d.now + 100*millisecond)
		return
	}
	if len(out.Saves) > 0 {
		d.heard, d.past = d.life.machine.Heard(), d.life.machine.Past()
	}
	for _, s := range puts {
		d.queue(s, Write{})
	}
	for _, save := range out.Saves {
		s := d.rows[save.Number].scan
		s.stream = save.Stream
		if d.rows[save.Number] = (row{save.Write, s}); save.Result != nil {
			d.noteCost(s, save)
			s.results, d.ended = append(s.results, save.Result), append(d.ended, s)
			delete(d.rows, save.Number)
		}
	}
	for _, call := range out.Calls {
		d.call(call)
	}
	if d.trouble = out.Trouble; out.WakeAt != 0 {
		d.wake(d.now + out.WakeAt - d.clock())
	}
}

func (d *device) call(call Call) {
	d.calls[call.Kind]++
	life, scans, bytes, poison := d.life, []*scan{}, int64(300), false
	for _, item := range call.Items {
		r := d.rows[item.Number]
		scans, bytes = append(scans, r.scan), bytes+100
		if call.Kind == Send {
			bytes, poison, r.scan.sent = bytes+r.Size, poison || r.scan.poison, true
		}
		if call.Kind == Cancel && item.Client != cmp.Or(r.Client, r.Stream) {
			d.checkAllHaveEnded(item.Client, d.shardOf(r.Key))
			d.noteStandIn(item, d.shardOf(r.Key))
		} else if call.Kind != Look && (r.Seq != item.Seq || r.Void || r.Lineage != item.Lineage || cmp.Or(r.Client, r.Stream) != item.Client) {
			d.t.Fatalf("%s left as %+v, and the file has %+v", r.scan.name, item, r.Write)
		}
	}
	d.noteClaim(call)
	answer := func(delay int64, r *Reply) {
		d.after(delay, func() {
			if d.life == life {
				life.answered(d.clock(), call.ID, r)
				d.step()
			}
		})
	}
	way := d.roundTrip / 2
	if d.bytesPerSecond != 0 {
		d.busyUntil = max(d.busyUntil, d.now) + bytes*second/d.bytesPerSecond
		way += d.busyUntil - d.now
	}
	if slices.ContainsFunc(scans, func(s *scan) bool { return slices.Contains(d.slowKeys, s.key) }) {
		way += 1500 * millisecond
	}
	if d.befalls(call.Kind, d.lateness) && !poison {
		d.late = append(d.late, func() { d.serve(call, scans) })
	}
	if d.offline || poison || d.befalls(call.Kind, d.loss) {
		answer(second, nil)
		return
	}
	d.after(way, func() {
		if r := d.respond(call, scans); d.offline || d.befalls(call.Kind, d.loss) {
			answer(second, nil)
		} else {
			d.noteSearches(life, call, scans, r)
			answer(d.roundTrip/2, r)
		}
	})
}

func (w *world) serve(call Call, scans []*scan) *Reply {
	w.now += w.ahead
	defer func() { w.now -= w.ahead }()
	return w.cluster.serve(call, scans)
}

// respond is the node's port, and a proxy in front of it.
func (w *world) respond(call Call, scans []*scan) *Reply {
	if w.intercept != nil {
		if r, taken := w.intercept(call); taken {
			return r
		}
	}
	writes := call.Kind == Send || call.Kind == Cancel || call.Kind == Claim
	switch {
	case w.refuses != 0:
		return &Reply{Checksum: "sent", Refusal: new(refusal(w.refuses))}
	case w.readOnly && writes:
		return &Reply{Checksum: "sent", Refusal: new(refusal(api.Cause_FORBIDDEN))}
	case w.befalls(call.Kind, w.garbling):
		return &Reply{Checksum: "sent", Refusal: &Answer{Outcome: "INVALID", Cause: "MALFORMED", Checksum: "other"}}
	}
	checksum := "sent"
	if call.Kind == Send && w.befalls(call.Kind, w.garbling) {
		i := w.diceFor(call.Kind).IntN(len(scans))
		scans, checksum = slices.Clone(scans), "other"
		scans[i] = &scan{malformed: true}
	}
	r := w.serve(call, scans)
	r.Writable = r.Writable && !w.readOnly
	if r.Now != 0 && w.fast > 0 && w.befalls(call.Kind, w.fast) {
		r.Now += []int64{20 * second, 50 * second, 10 * minute}[w.diceFor(call.Kind).IntN(3)]
	}
	for i := range r.Answers {
		if r.Answers[i].Outcome == "INVALID" {
			r.Answers[i].Checksum, r.Checksum = checksum, "sent"
		}
	}
	return r
}

// checkOrderAcrossShards is for writes that share a shard by their parts.
func (w *world) checkOrderAcrossShards(excused bool) {
	places := map[*scan]int{}
	for _, s := range w.shards {
		for _, r := range s.log {
			places[r.scan] = r.place
		}
	}
	for _, s := range w.scans {
		for _, earlier := range s.earlier {
			if places[s] != 0 && places[earlier] > places[s] && !earlier.mayDouble && !excused {
				w.t.Fatalf("%s applied before %s", s.name, earlier.name)
			}
		}
	}
}

// check holds the cluster's logs and the results against the promises.
func (w *world) check() {
	w.t.Helper()
	rewound := w.restores+w.recoveries > 0
	applied := map[*scan]bool{}
	for _, s := range w.shards {
		for _, r := range s.log {
			if r.scan == nil {
				continue
			}
			if applied[r.scan] && !r.scan.mayDouble {
				w.t.Fatalf("%s applied twice", r.scan.name)
			}
			applied[r.scan] = true
		}
		seen := map[*scan]bool{}
		for _, r := range slices.Backward(s.log) {
			if r.scan == nil {
				continue
			}
			for _, earlier := range r.scan.earlier {
				// A copy of the file goes on once it has seen a write applied in a history that is gone.
				excused := len(w.devices) > 1 && rewound
				if seen[earlier] && !earlier.mayDouble && !excused {
					w.t.Fatalf("%s applied before %s", r.scan.name, earlier.name)
				}
			}
			seen[r.scan] = true
		}
	}
	w.checkOrderAcrossShards(len(w.devices) > 1 && rewound)
	w.checkOrderAcrossCopies()
	for _, s := range w.scans {
		for _, result := range s.results {
			// A restore drops refusals, and a copy of the file then sends the write again.
			refused := result.Outcome == "NOT_APPLIED" || result.Outcome == "INVALID"
			if result.Outcome == "APPLIED" && !s.everApplied || refused && applied[s] && !s.mayDouble && (!rewound || len(w.devices) == 1) ||
				result.Outcome == "INVALID" && !s.malformed && !s.outOfScope || result.Cause == "CANCELLED" && !s.cancelled && !s.malformed {
				w.t.Fatalf("%s ended as %+v", s.name, *result)
			}
		}
	}
}
