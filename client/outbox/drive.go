package outbox

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"github.com/parcelwise/waybill/client/internal/uptime"
	"github.com/parcelwise/waybill/client/outbox/internal/machine"
	"github.com/parcelwise/waybill/client/session"
)

// After a commit has failed, the next try waits for so long, unless there is news.
const firstDiskPause, maxDiskPause = 100 * time.Millisecond, 30 * time.Second

// now is in microseconds, as all the machine's times are.
func now() int64 { return uptime.Now().Microseconds() }

// inbox has what other goroutines have left for the driver.
type inbox struct {
	puts    []*put
	forgets []forget
	replies []reply
	closed  bool
}

type put struct {
	key         string
	with        []string
	size, since int64
	room        int
	entry       json.RawMessage
	number      uint64
	done        chan error
}

type forget struct {
	numbers []uint64
	done    chan error
}

type reply struct {
	at, call int64
	*machine.Reply
}

// post adds to the inbox, unless the driver has ended.
func (o *Outbox) post(add func(*inbox)) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.inbox.closed {
		add(&o.inbox)
		o.poke()
	}
	return !o.inbox.closed
}

func (o *Outbox) poke() {
	select {
	case o.news <- struct{}{}:
	default:
	}
}

// driver has what only its goroutine uses.
type driver struct {
	*Outbox
	machine *machine.Machine
	// knownToken is the one that the machine was last told of.
	knownToken *string
	// These have been taken from the inbox, and not yet been answered.
	puts    []*put
	forgets []forget
	// latest is the last time that the machine was given.
	latest    int64
	diskPause time.Duration
}

func newDriver(o *Outbox, writes []machine.Write) *driver {
	return &driver{Outbox: o, machine: machine.New(machine.Config{
		Name: o.config.Client.Name, MaxInFlight: int64(o.config.MaxInFlight), Jitter: 750 + mathrand.Int64N(501),
		Epoch: time.Now().UnixMicro() - now(), Heard: o.file.queue.heard, Past: o.file.queue.past,
		Tag: func() string { return rand.Text()[:session.SuffixSize] },
	}, writes)}
}

func (d *driver) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for d.takeNews() {
		if wait := d.step(); wait < 0 {
			timer.Stop()
		} else {
			timer.Reset(wait)
		}
		select {
		case <-d.news:
		case <-timer.C:
		case <-d.life.Done():
		}
	}
	for _, p := range d.puts {
		p.done <- ErrClosed
	}
	for _, f := range d.forgets {
		f.done <- ErrClosed
	}
}

// takeNews reports whether the outbox is still open.
func (d *driver) takeNews() bool {
	closed := d.life.Err() != nil
	d.mu.Lock()
	in := d.inbox
	d.inbox = inbox{closed: closed}
	d.mu.Unlock()
	d.puts, d.forgets = append(d.puts, in.puts...), append(d.forgets, in.forgets...)
	if token := d.token.Load(); token != d.knownToken {
		d.knownToken = token
		claims := claimsOf(*token)
		d.machine.Token(claims.Iat*1e6, claims.Exp*1e6)
	}
	for _, r := range in.replies {
		d.latest = max(d.latest, r.at)
		d.machine.Answered(d.latest, r.call, r.Reply)
	}
	return !closed
}

// step makes one commit, and returns how long the next can wait, or -1 for ever.
func (d *driver) step() time.Duration {
	d.latest = max(d.latest, now())
	puts, forgets := d.takePuts(), d.takeForgets()
	out, last := d.machine.Step(d.latest), d.file.queue.last
	r, results := record{Last: counter(last + uint64(len(puts))), Heard: d.machine.Heard(), Steps: stepsOf(forgets)}, false
	for _, save := range out.Saves {
		s := stepOf(save)
		if s.Number > last {
			p := puts[s.Number-last-1]
			s.Entry, s.Size, s.Room = p.entry, len(p.entry), p.room
		}
		r.Steps, results = append(r.Steps, s), results || s.Settled
	}
	if past := d.machine.Past(); past != d.file.queue.past {
		r.Past = past
	}
	if cluster := d.client.Cluster(); cluster != d.file.queue.cluster {
		r.Cluster = cluster
	}
	err := d.file.commit(r)
	forgetErr := err
	if err == nil {
		d.announce(results, d.troubleOf(out))
		for _, call := range out.Calls {
			d.call(call)
		}
	} else if d.machine.Unsaved(); len(out.Saves) > 0 {
		// On a full disk there is still room to forget, which makes more.
		forgetErr = d.file.commit(record{Last: counter(last), Steps: stepsOf(forgets)})
	}
	for _, p := range puts {
		p.done <- err
	}
	for _, f := range forgets {
		f.done <- forgetErr
	}
	return d.waitAfter(out, err)
}

func (d *driver) waitAfter(out machine.Output, err error) time.Duration {
	wakeAt := out.WakeAt
	switch {
	case len(d.forgets) > 0 || errors.Is(err, ErrFull):
		return 0
	case err != nil:
		d.announce(false, err)
		d.diskPause = min(max(2*d.diskPause, firstDiskPause), maxDiskPause)
		wakeAt = d.latest + d.diskPause.Microseconds()
	default:
		d.diskPause = 0
	}
	if len(d.puts) > 0 && (wakeAt == 0 || d.puts[0].since+machine.PutWait < wakeAt) {
		wakeAt = d.puts[0].since + machine.PutWait
	}
	if wakeAt == 0 {
		return -1
	}
	return time.Duration(max(wakeAt-now(), 0)) * time.Microsecond
}

// takePuts gives the machine those that need not wait, and refuses those that have no room.
func (d *driver) takePuts() (taken []*put) {
	q := &d.file.queue
	for bytes := q.bytes; len(d.puts) > 0; d.puts = d.puts[1:] {
		p := d.puts[0]
		if len(q.byNumber)+len(taken) >= d.config.MaxWrites || bytes+len(p.entry) > d.config.MaxBytes {
			p.done <- ErrFull
			continue
		}
		if d.latest-p.since < machine.PutWait && d.machine.ShouldWait(d.latest, p.key) {
			break
		}
		taken, bytes = append(taken, p), bytes+len(p.entry)
		p.number = q.last + uint64(len(taken))
		d.machine.Put(d.latest, int64(p.number), p.key, p.with, p.size)
	}
	return taken
}

// takeForgets takes as many as the files keep room for.
func (d *driver) takeForgets() (taken []forget) {
	for count := 0; len(d.forgets) > 0 && count+len(d.forgets[0].numbers) <= forgetsAtOnce; d.forgets = d.forgets[1:] {
		taken, count = append(taken, d.forgets[0]), count+len(d.forgets[0].numbers)
	}
	return taken
}

func stepsOf(forgets []forget) (steps []step) {
	for _, f := range forgets {
		for _, number := range f.numbers {
			steps = append(steps, step{Number: number})
		}
	}
	return steps
}

func (d *driver) troubleOf(out machine.Output) error {
	if out.Trouble == nil {
		return nil
	}
	err := errorOf(answerOf(out.Trouble))
	if out.Troubled != 0 {
		return fmt.Errorf("write %d waits: %w", out.Troubled, err)
	}
	return err
}
