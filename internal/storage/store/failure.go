package store

import (
	"fmt"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/storage/state"
)

// failure keeps the first error after which the store cannot go on.
type failure struct {
	notify func(error)
	first  atomic.Pointer[error]
}

// report makes the store fail, unless err is nil.
func (f *failure) report(err error) {
	if err != nil && f.first.CompareAndSwap(nil, new(err)) && f.notify != nil {
		// The caller may hold locks, and the callback may want to close the store.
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

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", state.ErrDamaged, fmt.Sprintf(format, args...))
}
