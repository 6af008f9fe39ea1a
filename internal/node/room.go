package node

import (
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/store"
)

// errStillNoRoom turns a snapshot away untried. Its sender asks again twice a second.
var errStillNoRoom = errors.New("the disk had no room for this shard a moment ago")

func isFull(err error) bool {
	return errors.Is(err, store.ErrNoRoom) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// stage puts a peer's snapshot on the disk, if that has room.
func (n *Node) stage(summary *shard.Summary, r io.Reader) (staged state.Staged, err error) {
	placements := n.catalog.Map().Placements
	if int(summary.Shard) >= len(placements) {
		return nil, errors.New("the snapshot is of a shard that the cluster does not have")
	}
	stage := n.store.StageNewcomer
	if isNeeded(*summary, n.catalog.Map().Replicas) {
		stage = n.store.Stage
	}
	err = n.misfits.try(summary.Shard, placements[summary.Shard].Revision, n.mono, func() (err error) {
		if staged, err = stage(summary.Shard, r); err == nil {
			staged, err = n.completeCopy(summary, staged, r)
		}
		return err
	})
	return staged, err
}

// isNeeded reports whether a snapshot is more than a move: the node has a voter, perhaps on an earlier disk, or the shard has too few, as after a restore.
func isNeeded(summary shard.Summary, replicas int) bool {
	voters := slices.DeleteFunc(slices.Clone(summary.Group.Members), func(m membership.Member) bool { return !m.Votes() })
	return len(voters) < replicas || slices.ContainsFunc(voters, func(m membership.Member) bool { return m.ID.Node() == summary.Replica.Node() })
}

// misfits are the shards whose snapshots the disk had no room for. Only a try tells whether one fits now, as its size is not known ahead.
type misfits struct {
	mu     sync.Mutex
	shards map[uint32]*misfit
	// Tries that share too little room all fail. So one goes at a time, and one more for each that has since fitted.
	trying, fitted int
}

type misfit struct {
	// revision is that of the placement which it did not fit under. A new move is tried at once.
	revision         uint64
	askedAt, retryAt time.Duration
	trying           bool
}

// try calls stage, unless it is too soon for that.
func (ms *misfits) try(shard uint32, revision uint64, clock func() time.Duration, stage func() error) error {
	began := clock()
	retry, ok := ms.begin(shard, revision, began)
	if !ok {
		return errStillNoRoom
	}
	err := stage()
	now := clock()

	ms.mu.Lock()
	defer ms.mu.Unlock()
	if retry != nil {
		ms.trying, retry.trying, retry.askedAt = ms.trying-1, false, now
	}
	if isFull(err) {
		if ms.shards == nil {
			ms.shards = map[uint32]*misfit{}
		}
		ms.shards[shard], ms.fitted = &misfit{revision: revision, askedAt: now, retryAt: now + max(timeout.Memory, now-began)}, 0
	} else if err == nil {
		delete(ms.shards, shard)
		if retry != nil {
			ms.fitted++
		}
	}
	return err
}

func (ms *misfits) begin(shard uint32, revision uint64, now time.Duration) (retry *misfit, ok bool) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	m := ms.shards[shard]
	if m == nil || m.revision != revision {
		return nil, true
	}
	if m.askedAt = now; m.trying || now < m.retryAt || ms.trying > ms.fitted {
		return nil, false
	}
	ms.trying, m.trying = ms.trying+1, true
	return m, true
}

// list returns Report.NoRoomFor. A shard that is no longer sent stays in it for a while, or the balancer would send the next at once.
func (ms *misfits) list(now time.Duration) map[uint32]uint64 {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	maps.DeleteFunc(ms.shards, func(_ uint32, m *misfit) bool { return !m.trying && now-m.askedAt >= timeout.Rest })
	revisions := make(map[uint32]uint64, len(ms.shards))
	for shard, m := range ms.shards {
		revisions[shard] = m.revision
	}
	return revisions
}
