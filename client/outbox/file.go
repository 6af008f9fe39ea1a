package outbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/parcelwise/waybill/client/outbox/internal/machine"
	"github.com/parcelwise/waybill/client/outbox/internal/mirror"
)

// spareBytes is how far the log may outgrow twice what it stands for, before it is rewritten.
const spareBytes = 256 << 10

// file is the outbox's disk: a log of steps, and the queue that they add up to.
// The queue takes a step only once that is synced, so all that is read from it is on disk.
type file struct {
	// disk is held through a commit.
	disk sync.Mutex
	log  *mirror.Log // nil once closed

	// Only the driver changes the queue, and so reads it without mu.
	mu    sync.Mutex
	queue queue
}

func openFile(path string) (*file, error) {
	log, records, err := mirror.Open(path)
	if err != nil {
		return nil, err
	}
	f := &file{log: log, queue: newQueue()}
	for _, encoded := range records {
		var r record
		if err := json.Unmarshal(encoded, &r); err != nil {
			return nil, errors.Join(fmt.Errorf("%w: %v", ErrDamaged, err), log.Close())
		}
		f.queue.apply(r)
	}
	// Some earlier builds kept the room in a file of its own. What does not fit now is asked for again by the next Put.
	if os.Remove(path+".room") == nil {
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

// commit returns once r is on disk and in the queue. After an error it is in neither.
func (f *file) commit(r record) error {
	f.disk.Lock()
	defer f.disk.Unlock()
	if len(r.Steps) == 0 {
		return nil
	}
	err := f.append(r)
	if mirror.IsDiskFull(err) && f.log.Sync() == nil {
		return f.makeRoomFor(r, err)
	}
	return err
}

func (f *file) append(r record) error {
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

// unsettled is for the driver.
func (f *file) unsettled() (writes []machine.Write, err error) {
	writes = make([]machine.Write, len(f.queue.unsettled))
	for i, number := range f.queue.unsettled {
		if writes[i], err = f.queue.byNumber[number].unsettled(); err != nil {
			return nil, fmt.Errorf("%w: %v", ErrDamaged, err)
		}
	}
	return writes, nil
}

func (f *file) results(limit int) ([]Result, error) {
	f.mu.Lock()
	steps := f.queue.stepsOf(f.queue.settled[:min(limit, len(f.queue.settled))])
	f.mu.Unlock()
	var results []Result
	for _, s := range steps {
		result, err := s.result()
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}

func (f *file) result(number uint64) (result Result, found bool, err error) {
	f.mu.Lock()
	s, known := f.queue.byNumber[number]
	f.mu.Unlock()
	switch {
	case !known:
		return Result{}, false, ErrNoResult
	case !s.Settled:
		return Result{}, false, nil
	}
	result, err = s.result()
	return result, true, err
}
