package store

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/parcelwise/waybill/internal/state"
)

// failure keeps the first error after which the store cannot go on. It is also
// Pebble's logger, because that is where Pebble reports its fatal errors.
type failure struct {
	log    *slog.Logger
	notify func(error)

	once sync.Once
	// happened is closed once err is set.
	happened chan struct{}
	err      error
}

func (f *failure) report(err error) {
	f.once.Do(func() {
		f.err = err
		close(f.happened)
		// Pebble may hold its locks here, and the caller may want to close the store.
		go f.notify(err)
	})
}

// check returns the failure, if there has been one.
func (f *failure) check() error {
	select {
	case <-f.happened:
		return f.err
	default:
		return nil
	}
}

// guard runs work that may never return once the disk has failed: Pebble tries
// a failed flush again for ever, and Fatalf parks its caller.
func (f *failure) guard(work func() error) error {
	if err := f.check(); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		if err != nil {
			f.report(classify(err))
		}
	case <-f.happened:
	}
	return f.check()
}

// Infof implements pebble.Logger.
func (f *failure) Infof(format string, args ...any) {
	f.log.Debug("pebble: " + fmt.Sprintf(format, args...))
}

// Errorf implements pebble.Logger.
func (f *failure) Errorf(format string, args ...any) {
	f.log.Error("pebble: " + fmt.Sprintf(format, args...))
}

// Fatalf implements pebble.Logger. It must not return, or Pebble would carry on
// as if a failed sync had worked, so it parks until the process ends.
func (f *failure) Fatalf(format string, args ...any) {
	f.report(fmt.Errorf("pebble: "+format, args...))
	select {}
}

func (f *failure) listener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) { f.report(classify(err)) },
		DataCorruption:  func(info pebble.DataCorruptionInfo) { f.report(damaged("%s: %v", info.Path, info.Details)) },
	}
}

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", state.ErrDamaged, fmt.Sprintf(format, args...))
}

// classify wraps state.ErrDamaged around Pebble's reports of corruption.
func classify(err error) error {
	if err != nil && pebble.IsCorruptionError(err) && !errors.Is(err, state.ErrDamaged) {
		return damaged("%v", err)
	}
	return err
}
