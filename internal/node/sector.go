package node

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// A bad sector may cost the node all its data, and storage that fails for a while may do so under every
// node at once. Both give EIO. So a sector counts as bad only if it goes on failing while the disk returns others.

const (
	sectorTries = 20
	sectorPause = 500 * time.Millisecond
)

// sectors tells a bad sector from a disk that is away.
type sectors struct {
	diskAnswers func() bool
	// proven has the paths that are known to have a bad sector. Whoever works around one meets it many times.
	proven sync.Map
}

// read repeats a read that gives EIO. Meanwhile the read counts as hung, so the node's shards find other owners.
// If the disk returns nothing else either, the error stays a plain one, for which the node only starts again.
func (s *sectors) read(path string, read func() error) error {
	err := read()
	for try := 1; errors.Is(err, syscall.EIO); try++ {
		// The disk must answer on both sides of the failure, or that may have been the start or the end of an outage.
		before := s.diskAnswers()
		if err = read(); !errors.Is(err, syscall.EIO) || !before || !s.diskAnswers() {
			break
		}
		if _, proven := s.proven.Load(path); proven || try > sectorTries {
			s.proven.Store(path, true)
			return fmt.Errorf("%w: %w", durable.ErrBadSector, err)
		}
		time.Sleep(sectorPause)
	}
	return err
}
