package callorder

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
)

const (
	// Shards is how many a story uses. They are few, so that most writes meet.
	Shards = 3
	// flood is more writes than the smallest queues keep.
	flood = 10
)

type write struct {
	// place is its index among the story's writes.
	place int
	keys  []string
	id    any
	// calls has the oldest first.
	calls []*call
}

func (w *write) event() string { return fmt.Sprint(w.place) }

func (w *write) outcome() Outcome { return w.calls[len(w.calls)-1].answer.Outcome }

type call struct {
	Call
	write *write
	life  int
	// The call got its place between these two times.
	began, placed time.Time
	// followed says that a later write had been made by then.
	followed bool
	join     func() Answer
	answer   Answer
	// endedBy is when its answer was taken.
	endedBy time.Time
}

type story struct {
	device Device
	random *rand.Rand
	keys   []string
	writes []*write
	open   []*call
	// closedAt has an entry for each life of the program that has ended.
	closedAt []time.Time
	log      strings.Builder
}

// Run plays the story of a seed on records of its own, in a cluster of so many shards. It returns the rule that was
// broken, with the story. It leaves no fault and no open write, so the device can go on to another seed.
func Run(device Device, shards int, seed uint64) error {
	s := &story{device: device, random: rand.New(rand.NewPCG(seed, 0))}
	for n := 0; len(s.keys) < Shards+1; n++ {
		if key := fmt.Sprintf("story-%d/%d", seed, n); int(api.ShardOf(key, shards)) == len(s.keys)%Shards {
			s.keys = append(s.keys, key)
		}
	}
	s.note("records %q, in the shards 0, 1, 2 and 0", s.keys)
	steps := []func(){
		s.writeNew, s.writeNew, s.writeNew, s.writeNew, s.writeNew, s.writeNew, s.leaveUnknown, s.leaveUnknown,
		s.retryUnknown, s.retryUnknown, s.retryUnknown, s.harm, s.harm, s.pause, s.takeIDs, s.cancelUnknown, s.bridge,
	}
	// Each story leans to one of the steps that are dear, or to none.
	steps = append(steps, [][]func(){nil, nil, {s.restart, s.resume, s.resume}, {s.flood}}[seed%4]...)
	if s.harm(); seed%4 == 0 {
		s.bridge()
	}
	for range 8 + s.random.IntN(8) {
		steps[s.random.IntN(len(steps))]()
	}
	s.pause()
	s.drain()
	// This is the copy that comes late. It applies now unless the library has settled its write.
	for _, w := range s.unknown() {
		s.end(s.begin(Retry, w, Patience))
	}
	if err := s.judge(); err != nil {
		return fmt.Errorf("seed %d: %w\n%s", seed, err, &s.log)
	}
	return nil
}

func (s *story) note(format string, arguments ...any) { fmt.Fprintf(&s.log, format+"\n", arguments...) }

func (s *story) newWrite(records int) *write {
	w := &write{place: len(s.writes)}
	for _, i := range s.random.Perm(len(s.keys))[:records] {
		w.keys = append(w.keys, s.keys[i])
	}
	s.writes = append(s.writes, w)
	return w
}

func (s *story) someRecords() int { return []int{1, 1, 2, 2, 2, 3}[s.random.IntN(6)] }

func (s *story) haste() time.Duration { return time.Duration(20+s.random.IntN(200)) * time.Millisecond }

func (s *story) someTimeout() time.Duration {
	return []time.Duration{s.haste(), Patience}[s.random.IntN(2)]
}

// begin waits for room if the queue is full, as a program must that cares for its order.
func (s *story) begin(verb Verb, w *write, timeout time.Duration) *call {
	c := &call{Call: Call{Verb: verb, Keys: w.keys, Event: w.event(), ID: w.id, Timeout: timeout}, write: w, life: len(s.closedAt)}
	c.followed = slices.ContainsFunc(s.writes[w.place+1:], func(later *write) bool { return len(later.calls) > 0 })
	c.began = time.Now()
	if c.join = s.device.Begin(c.Call); c.join == nil {
		s.note("the queue is full")
		s.drain()
		return s.begin(verb, w, timeout)
	}
	c.placed = time.Now()
	s.note("%s %s to %q, for %v", verb, w.event(), w.keys, timeout)
	if s.open = append(s.open, c); verb != NewID {
		w.calls = append(w.calls, c)
	}
	return c
}

func (s *story) end(c *call) {
	c.answer = c.join()
	c.endedBy = time.Now()
	s.open = slices.DeleteFunc(s.open, func(other *call) bool { return other == c })
	if c.write.id == nil {
		c.write.id = c.answer.ID
	}
	s.note("%s %s has ended: %s %s", c.Verb, c.Event, c.answer.Outcome, c.answer.Reason)
}

func (s *story) endAll() {
	for len(s.open) > 0 {
		s.end(s.open[0])
	}
}

func (s *story) endHasty() {
	for _, c := range slices.Clone(s.open) {
		if c.Timeout != Patience {
			s.end(c)
		}
	}
}

func (s *story) mend() {
	for shard := range uint32(Shards) {
		s.device.Harm(shard, None)
	}
	s.note("all shards are mended")
}

func (s *story) drain() {
	s.mend()
	s.endAll()
}

// unknown returns the writes whose latest call has ended so, oldest first.
func (s *story) unknown() []*write {
	return slices.DeleteFunc(slices.Clone(s.writes), func(w *write) bool { return len(w.calls) == 0 || w.outcome() != Unknown })
}

func (s *story) harm() {
	for shard := range uint32(Shards) {
		fault := Fault(s.random.IntN(int(faults)))
		if s.random.IntN(4) == 0 {
			fault = None
		}
		s.device.Harm(shard, fault)
		s.note("shard %d has fault %d", shard, fault)
	}
}

func (s *story) pause() { time.Sleep(s.haste()) }

func (s *story) writeNew() {
	if w := s.newWrite(s.someRecords()); s.random.IntN(3) == 0 {
		s.begin(WriteAsync, w, Patience)
	} else {
		s.begin(Write, w, s.someTimeout())
	}
}

func (s *story) leaveUnknown() { s.end(s.begin(Write, s.newWrite(s.someRecords()), s.haste())) }

// bridge makes a write to the records of two others, of which one was given up and one is still waited for.
func (s *story) bridge() {
	givenUp := s.newWrite(1)
	s.end(s.begin(Write, givenUp, s.haste()))
	awaited := s.newWrite(1)
	s.begin(Write, awaited, Patience)
	s.pause()
	w := s.newWrite(0)
	w.keys = slices.Compact(slices.Concat(givenUp.keys, awaited.keys))
	s.begin([]Verb{Write, WriteAsync, WriteAsync}[s.random.IntN(3)], w, Patience)
	s.pause()
}

// loseWrite begins afresh, with a write that is given up.
func (s *story) loseWrite() *write {
	s.drain()
	for shard := range uint32(Shards) {
		s.device.Harm(shard, WritesLost)
	}
	s.note("all shards lose writes")
	w := s.newWrite(s.someRecords())
	s.end(s.begin(Write, w, s.haste()))
	return w
}

// follow makes a write to the last record of another.
func (s *story) follow(first *write) {
	w := s.newWrite(0)
	w.keys = first.keys[len(first.keys)-1:]
	s.begin(Write, w, Patience)
}

// resume restarts with a write that is unknown, and retries it again once a new one waits for it.
func (s *story) resume() {
	saved := s.loseWrite()
	s.restart()
	s.follow(saved)
	s.retryUnknown()
	s.harm()
}

// flood gives up more writes than a library may keep whole, and then follows the first.
func (s *story) flood() {
	first := s.loseWrite()
	key := []string{first.keys[0], s.keys[s.random.IntN(len(s.keys))]}[s.random.IntN(2)]
	for range flood {
		w := s.newWrite(0)
		w.keys = []string{key}
		s.end(s.begin(Write, w, 10*time.Millisecond))
	}
	s.harm()
	s.follow(first)
}

func (s *story) takeIDs() {
	s.mend()
	taken := make([]*write, 1+s.random.IntN(3))
	for i := range taken {
		taken[i] = s.newWrite(s.someRecords())
		s.end(s.begin(NewID, taken[i], Patience))
	}
	s.harm()
	s.retry(taken)
}

func (s *story) retry(writes []*write) {
	for _, w := range writes {
		s.begin(Retry, w, s.someTimeout())
	}
}

func (s *story) retryUnknown() {
	s.endHasty()
	s.retry(slices.DeleteFunc(s.unknown(), func(*write) bool { return s.random.IntN(4) == 0 }))
}

func (s *story) cancelUnknown() {
	s.endHasty()
	if unknown := s.unknown(); len(unknown) > 0 {
		s.end(s.begin(Cancel, unknown[s.random.IntN(len(unknown))], s.haste()))
	}
}

func (s *story) restart() {
	s.closedAt = append(s.closedAt, time.Now())
	s.note("the program restarts")
	s.device.Close()
	s.endAll()
	s.device.Open()
	s.retry(s.unknown())
}
