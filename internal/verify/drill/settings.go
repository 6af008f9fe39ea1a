package drill

import (
	"errors"
	"strconv"
	"time"

	"github.com/parcelwise/waybill/internal/control/admin"
)

const moreReplicas = 5

// changeReplicas raises the number of replicas and lowers it again, with nodes killed or cut off on both ways.
func (s *strike) changeReplicas() error {
	for len(s.members()) < moreReplicas {
		if _, err := s.cluster.AddNode(s.ctx); err != nil {
			return err
		}
	}
	s.begin()
	for _, count := range []int{moreReplicas, replicas} {
		began := time.Now()
		if err := s.admin(s.members(), "config", "set", "replicas", strconv.Itoa(count)); err != nil {
			return err
		}
		for range 2 {
			if err := errors.Join(s.interfere(time.Second/2), s.cluster.WaitReady(s.ctx)); err != nil {
				return err
			}
		}
		if err := s.awaitShards(func(shard admin.Shard) bool { return len(shard.Replicas) == count }); err != nil {
			return err
		}
		s.note("%d replicas after %.1fs", count, time.Since(began).Seconds())
	}
	return nil
}

// awaitShards returns once every shard is whole, where it should be, with the owner that it prefers, and as wanted.
func (s *strike) awaitShards(wanted func(admin.Shard) bool) error {
	return s.awaitEveryShard(s.ctx, func(shard admin.Shard) bool {
		return shard.Placed && len(shard.Missing) == 0 && shard.Owner == shard.Placement[0] && wanted(shard)
	})
}
