// Package link stands between one client and the network. It plays a bad link
// or a crude client, records every attempt, and checks that all the final
// answers to one id agree, also those that the library never looks at.
package link

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kamstrup/intmap"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// Config describes one client's link.
type Config struct {
	// Bad makes the link lose, copy and break.
	Bad bool
	// Crude sends each write again every 50 ms until it has a final answer.
	Crude bool
	Seed  uint64

	Findings *ledger.Findings
	// Trace may be nil.
	Trace *trace.Writer
}

// Tap is a [client.Tap] for a client that sends only its own writes. It passes
// everything until Start.
type Tap struct {
	config Config

	mu      sync.Mutex
	random  *rand.Rand
	running bool
	// sends holds the attempts that have no response yet, by tag.
	sends intmap.Map[uint64, *send]
	// writes holds the ids that may get another answer, by seq.
	writes  intmap.Map[uint64, *write]
	swept   time.Time
	ownTags uint64
	// ownSends counts those of sends that the tap itself made.
	ownSends int
	resends  int64
	nagging  nagging

	// Only a bad link has these.
	links   map[string]client.Link
	breaker *time.Timer
	// latest is the connection that was used last.
	latest client.Link
}

// New returns a tap for one client.
func New(config Config) *Tap {
	return &Tap{
		config: config,
		random: rand.New(rand.NewPCG(config.Seed, 0)),
		sends:  *intmap.New[uint64, *send](4),
		writes: *intmap.New[uint64, *write](4),
		links:  map[string]client.Link{},
		swept:  time.Now(),
	}
}

// Start lets the link misbehave.
func (t *Tap) Start() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running = true
	if t.config.Bad {
		t.planBreak()
	}
}

// Stop records the attempts that are still open, and returns how many resends
// a crude client added to those of the library. Close the client first.
func (t *Tap) Stop() (resends int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running = false
	if t.breaker != nil {
		t.breaker.Stop()
	}
	t.sweep(time.Now(), 0, 0)
	return t.resends
}

// Break breaks the connection that was used last, which is a scanner's only one.
func (t *Tap) Break() {
	t.mu.Lock()
	link := t.latest
	t.mu.Unlock()
	if link != nil {
		link.Break()
	}
}

// Request implements [client.Tap].
func (t *Tap) Request(link client.Link, r *api.Request) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.latest = link
	w := t.sent(link, r, time.Now())
	if t.running && t.config.Crude && w != nil {
		t.nag(w, link, r)
	}
	if !t.config.Bad {
		return true
	}
	t.links[link.Addr()] = link
	if t.happens(copyShare) {
		t.copyLate(link, r)
	}
	return !t.happens(lossShare)
}

// Response implements [client.Tap].
func (t *Tap) Response(_ client.Link, r *api.Response) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	pass := !t.config.Bad || !t.happens(lossShare)
	t.answered(r, pass)
	return pass
}
