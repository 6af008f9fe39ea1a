package sim

import "github.com/parcelwise/waybill/internal/storage/state"

// Together implements state.Store. Each read is checked as if it ran alone.
func (s *realStore) Together(n int, read func(i int, r state.Reader) error) error {
	return s.real.Together(n, func(i int, r state.Reader) error {
		checked := *s
		checked.reader = r
		return read(i, &checked)
	})
}
