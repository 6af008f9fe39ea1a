package table

import (
	"cmp"
	"iter"
	"slices"
	"sync"
)

// A Reader fetches packs. A Set is one, and Together gives one to each job.
type Reader interface {
	// Read has the disk fetch the packs side by side, and visits them in order, each with its last key.
	// The bytes are good until visit returns, which must not read. The first error ends the reading.
	Read(places []Place, visit func(i int, last, pack []byte) error) error
}

// One Read has only so much in flight, unless a single pack is larger.
const (
	packsAtOnce = 64
	bytesAtOnce = 256 << 10
)

// readWith is Read, given a way to have packs fetched.
func readWith(fetch func([]Place) []fetched, o *opener, places []Place, visit func(i int, last, pack []byte) error) error {
	for done := 0; done < len(places); {
		count := 0
		for size := 0; count < min(len(places)-done, packsAtOnce) && size < bytesAtOnce; count++ {
			size += places[done+count].size
		}
		for _, f := range fetch(places[done:][:count]) {
			var last, pack []byte
			if f.err == nil {
				last, pack, f.err = o.open(f.table, f.offset, f.stored())
			}
			if f.err != nil {
				return f.table.blamePack(f.offset, f.err)
			}
			if err := visit(done, last, pack); err != nil {
				return err
			}
			done++
		}
	}
	return nil
}

// Read implements Reader.
func (s *Set) Read(places []Place, visit func(i int, last, pack []byte) error) error {
	c := s.crews.hire(s)
	defer s.crews.release(c)
	return readWith(func(places []Place) []fetched {
		c.fetcher.want(places)
		return c.fetcher.fetch()
	}, &c.opener, places, visit)
}

// Together runs jobs 0 to n-1 on the calling thread, each until it reads, and then fetches for all at once.
// So a job must hold no lock while it reads. All run to their ends, and the first error is returned.
func (s *Set) Together(n int, job func(i int, r Reader) error) error {
	c := s.crews.hire(s)
	defer s.crews.release(c)
	c.job, c.started, c.jobs, c.err = job, 0, n, nil
	for i := 0; c.started < n; i++ {
		if i == len(c.hands) {
			c.hands = append(c.hands, newHand(c))
		}
		if h := c.hands[i]; !h.finishes() {
			c.waiting = append(c.waiting, h)
		}
	}
	for len(c.waiting) > 0 {
		c.fetched = c.fetcher.fetch()
		c.waiting = slices.DeleteFunc(c.waiting, (*hand).finishes)
	}
	c.job = nil
	return c.err
}

// A crew is what one call of Read or Together needs. It is kept for the next.
type crew struct {
	fetcher fetcher
	opener  opener

	hands, waiting []*hand
	fetched        []fetched

	job           func(i int, r Reader) error
	started, jobs int
	err           error
}

// shed frees the crew's buffers.
func (c *crew) shed() {
	f := &c.fetcher
	f.pages, f.wanted, f.last, c.opener, c.fetched = nil, nil, nil, opener{}, nil
}

func (c *crew) layOff() {
	for _, h := range c.hands {
		h.stop()
	}
	c.hands = nil
}

// A hand is a coroutine that runs its crew's jobs, one after another.
type hand struct {
	crew   *crew
	resume func() (waits, ok bool)
	yield  func(waits bool) bool
	stop   func()
}

func newHand(c *crew) *hand {
	h := &hand{crew: c}
	h.resume, h.stop = iter.Pull(func(yield func(waits bool) bool) {
		for h.yield = yield; c.started < c.jobs || yield(false); {
			c.started++
			err := c.job(c.started-1, h)
			c.err = cmp.Or(c.err, err)
		}
	})
	return h
}

// finishes lets the hand go on, until it waits for packs or no job is left.
func (h *hand) finishes() bool {
	waits, _ := h.resume()
	return !waits
}

// Read implements Reader.
func (h *hand) Read(places []Place, visit func(i int, last, pack []byte) error) error {
	return readWith(func(places []Place) []fetched {
		at := h.crew.fetcher.want(places)
		h.yield(true)
		return h.crew.fetched[at:][:len(places)]
	}, &h.crew.opener, places, visit)
}

// crews has the idle ones. Their coroutines keep their grown stacks.
type crews struct {
	mu   sync.Mutex
	idle []*crew
	// The first unused of them have not been hired in the last so many hires.
	unused, hires int
}

func (cs *crews) hire(s *Set) (c *crew) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	last := len(cs.idle) - 1
	if last < 0 {
		return &crew{fetcher: fetcher{set: s}}
	}
	c, cs.idle, cs.unused = cs.idle[last], cs.idle[:last], min(cs.unused, last)
	// One burst must not cost memory for good.
	const hiresPerReview = 1024
	if cs.hires++; cs.hires == hiresPerReview {
		for _, spare := range cs.idle[:cs.unused] {
			spare.shed()
			spare.layOff()
		}
		cs.unused, cs.hires = last, 0
	}
	return c
}

func (cs *crews) release(c *crew) {
	const keptBytes = 1 << 20
	if cap(c.fetcher.pages)+cap(c.opener.plain) > keptBytes {
		c.shed()
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.idle = append(cs.idle, c)
}

func (cs *crews) dismiss() {
	for _, c := range cs.idle {
		c.layOff()
		c.fetcher.queue.close()
	}
	cs.idle, cs.unused = nil, 0
}
