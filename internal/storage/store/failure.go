package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// failure keeps the first error after which the store cannot go on. It is also
// Pebble's logger, because that is where Pebble reports its fatal errors.
type failure struct {
	log    *slog.Logger
	notify func(error)
	first  atomic.Pointer[error]

	// halted is closed when a goroutine is parked for good, perhaps holding locks.
	halted   chan struct{}
	haltOnce sync.Once
}

// report makes the store fail, unless err is nil.
func (f *failure) report(err error) {
	if err == nil {
		return
	}
	err = classify(err)
	if f.first.CompareAndSwap(nil, &err) && f.notify != nil {
		// Pebble may hold its locks here, and the callback may want to close the store.
		go f.notify(err)
	}
}

// check returns the failure, if there has been one.
func (f *failure) check() error {
	if err := f.first.Load(); err != nil {
		return *err
	}
	return nil
}

// halt reports an error that Pebble must not see a return from, or it would
// carry on as if a failed sync had worked. It parks until the process ends.
func (f *failure) halt(err error) {
	f.report(err)
	f.haltOnce.Do(func() { close(f.halted) })
	select {}
}

// guard runs work that a halt could leave waiting for ever.
func (f *failure) guard(work func() error) error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return classify(err)
	case <-f.halted:
		return f.check()
	}
}

// Infof implements pebble.Logger.
func (f *failure) Infof(format string, args ...any) {
	f.log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

// Errorf implements pebble.Logger.
func (f *failure) Errorf(format string, args ...any) {
	f.log.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf implements pebble.Logger.
func (f *failure) Fatalf(format string, args ...any) {
	f.halt(fmt.Errorf("pebble: "+format, args...))
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", state.ErrDamaged, fmt.Sprintf(format, args...))
}

// classify turns Pebble's reports of corruption into state.ErrBadBlock or state.ErrDamaged.
func classify(err error) error {
	if err == nil || !pebble.IsCorruptionError(err) || errors.Is(err, state.ErrDamaged) {
		return err
	}
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil && inSegment(info.Bounds.Start) {
		return badBlock(info.Path, info.Details) // The listener has made the table a suspect.
	}
	return damaged("%v", err)
}
