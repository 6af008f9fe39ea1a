package core

import (
	"errors"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// Why a node whose log still syncs cannot serve as an owner.
var (
	errNoReads   = errors.New("the disk has stopped answering reads")
	errCongested = errors.New("the disk is so far behind that this node takes no writes")
)

// stuck notices a node that can't serve though its log syncs. Such a node calls itself slow, and so transfers its
// shards if another can take them. It does not call itself unfit: its votes and its log may be needed for a majority,
// and if all are stuck, what needs no disk can still be served.
type stuck struct {
	// reason is nil unless the node is stuck at present.
	reason error
	// nearly is set from half way there, and the node then takes no shards over. Disks
	// that stop together must learn of each other before any gives up.
	nearly bool
	// clearAt is when it was last not congested.
	clearAt time.Duration
	// slowUntil keeps the shards away for a while longer, as a disk that is stuck once often is so again.
	slowUntil time.Duration
}

func (s *stuck) update(now, readWait, patience time.Duration, congested, full bool) {
	if !congested || s.clearAt == 0 {
		s.clearAt = now
	}
	s.nearly = max(readWait, now-s.clearAt) > patience/2
	switch {
	case readWait > patience:
		s.reason = errNoReads
	case now-s.clearAt > patience && full:
		s.reason = errFull
	case now-s.clearAt > patience:
		s.reason = errCongested
	default:
		s.reason = nil
		return
	}
	s.slowUntil = now + timeout.Memory
}
