package outbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/parcelwise/waybill/client/outbox/internal/mirror"
)

// spareBytes is how far the log may outgrow twice what it stands for, before it is rewritten.
const spareBytes = 256 << 10

// file is the outbox's disk: a log of steps, and the queue that they add up to.
// The queue takes a step only once that is synced, so all that is read from it is on disk.
type file struct {
	maxWrites, maxBytes int

	// disk is held through a commit. Only its holder changes the queue.
	disk sync.Mutex
	log  *mirror.Log // nil once closed

	mu      sync.Mutex
	queue   queue
	waiting []*commit
}

// commit is one caller's steps. Those that wait together share a record, and its syncs.
type commit struct {
	steps []step
	// adds says that the one step is a new write, which needs room and a number.
	adds bool
	done bool
	err  error
}

func openFile(config Config) (*file, error) {
	log, records, err := mirror.Open(config.Path)
	if err != nil {
		return nil, err
	}
	f := &file{maxWrites: config.MaxWrites, maxBytes: config.MaxBytes, log: log, queue: newQueue()}
	for _, encoded := range records {
		var r record
		if err := json.Unmarshal(encoded, &r); err != nil {
			return nil, errors.Join(fmt.Errorf("%w: %v", ErrDamaged, err), log.Close())
		}
		f.queue.apply(r)
	}
	// Some earlier builds kept the room in a file of its own. What does not fit now is asked for again by the next Put.
	if os.Remove(config.Path+".room") == nil {
		_ = log.Reserve(f.queue.roomFor(nil))
	}
	return f, nil
}

func (f *file) close() error {
	f.disk.Lock()
	defer f.disk.Unlock()
	if f.log == nil {
		return nil
	}
	err := f.log.Close()
	f.log = nil
	return err
}

// commit returns once c's steps are on disk and in the queue. After an error they are in neither.
func (f *file) commit(c *commit) error {
	f.mu.Lock()
	f.waiting = append(f.waiting, c)
	f.mu.Unlock()

	f.disk.Lock()
	defer f.disk.Unlock()
	if c.done {
		return c.err
	}
	f.mu.Lock()
	batch := f.waiting
	f.waiting = nil
	f.mu.Unlock()

	err := f.append(f.recordOf(batch))
	if mirror.IsDiskFull(err) && f.log.Sync() == nil {
		err = f.makeRoomFor(batch, err)
	}
	for _, other := range batch {
		other.done = true
		if other.err == nil {
			other.err = err
		}
	}
	return c.err
}

// recordOf numbers the new writes that have room, and refuses the others.
func (f *file) recordOf(batch []*commit) record {
	r := record{Last: f.queue.last}
	writes, bytes := len(f.queue.byNumber), f.queue.bytes
	for _, c := range batch {
		if c.err != nil {
			continue
		}
		if c.adds {
			s := &c.steps[0]
			if writes >= f.maxWrites || bytes+s.Size > f.maxBytes {
				c.err = ErrFull
				continue
			}
			writes, bytes = writes+1, bytes+s.Size
			r.Last++
			s.Number = r.Last
		}
		r.Steps = append(r.Steps, c.steps...)
	}
	return r
}

func (f *file) append(r record) error {
	if f.log == nil {
		return ErrClosed
	}
	if len(r.Steps) == 0 {
		return nil
	}
	encoded, err := json.Marshal(r)
	if err == nil {
		err = f.reserveFor(r, len(encoded))
	}
	if err == nil {
		err = f.log.Append(encoded)
	}
	if err != nil {
		return err
	}
	f.mu.Lock()
	f.queue.apply(r)
	f.mu.Unlock()
	if f.log.Size() > 2*f.queue.stored+spareBytes {
		f.rewrite()
	}
	return nil
}

// rewrite shortens the log. If it fails the log is only long, and a later commit tries again.
func (f *file) rewrite() {
	if encoded, err := json.Marshal(f.queue.snapshot()); err == nil {
		_ = f.log.Replace(encoded, f.queue.roomFor(nil))
	}
}

// status fails while a write that Put refused may still be on the disk.
func (f *file) status() (Status, error) {
	f.disk.Lock()
	defer f.disk.Unlock()
	if f.log == nil {
		return Status{}, ErrClosed
	}
	q := &f.queue
	return Status{Last: q.last, Unsettled: len(q.unsettled), Settled: len(q.settled)}, f.log.Sync()
}
