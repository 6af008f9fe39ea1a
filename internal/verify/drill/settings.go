package drill

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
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
	for fewest, since := s.Shards, time.Now(); ; {
		list := exec.CommandContext(s.ctx, s.Binary, "shard", "list", "--json", "--addr", s.members()[0].URL())
		list.Env = s.operatorEnv()
		var shards []admin.Shard
		output, err := list.Output()
		if err == nil {
			err = json.Unmarshal(output, &shards)
		}
		shards = slices.DeleteFunc(shards, func(shard admin.Shard) bool {
			return shard.Placed && len(shard.Missing) == 0 && shard.Owner == shard.Placement[0] && wanted(shard)
		})
		if err == nil && len(shards) == 0 {
			return nil
		} else if err == nil {
			err = fmt.Errorf("%d are not, such as %+v", len(shards), shards[0])
		}
		if len(shards) > 0 && len(shards) < fewest {
			fewest, since = len(shards), time.Now()
		}
		if sleep.For(s.ctx, time.Second) != nil || time.Since(since) > adminLimit {
			return fmt.Errorf("after %v without progress, the shards should be at rest: %w", adminLimit, err)
		}
	}
}
