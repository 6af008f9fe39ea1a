package drill

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/admin"
)

// awaitCopies returns once every shard has an owner and three sound copies, all on nodes that still run.
// Ready nodes don't show that, as a shard's third copy may be on a node that is gone.
func (d *drill) awaitCopies(ctx context.Context) error {
	isGone := func(name string) bool {
		return !slices.ContainsFunc(d.members(), func(n *node) bool { return n.Name == name })
	}
	err := d.awaitEveryShard(ctx, func(shard admin.Shard) bool {
		return shard.Owner != "" && len(shard.Replicas) >= replicas && len(shard.Missing) == 0 && !slices.ContainsFunc(shard.Replicas, isGone)
	})
	if err != nil {
		return fmt.Errorf("the cluster has not regained its copies: %w", err)
	}
	return nil
}

// awaitEveryShard returns once every shard is as wanted.
func (d *drill) awaitEveryShard(ctx context.Context, wanted func(admin.Shard) bool) error {
	for fewest, since := d.Shards, time.Now(); ; {
		list := exec.CommandContext(ctx, d.Binary, "shard", "list", "--json", "--addr", d.members()[0].URL())
		list.Env = d.operatorEnv()
		var shards []admin.Shard
		output, err := list.Output()
		if err == nil {
			err = json.Unmarshal(output, &shards)
		}
		shards = slices.DeleteFunc(shards, wanted)
		if err == nil && len(shards) == 0 {
			return nil
		} else if err == nil {
			err = fmt.Errorf("%d are not, such as %+v", len(shards), shards[0])
		}
		if len(shards) > 0 && len(shards) < fewest {
			fewest, since = len(shards), time.Now()
		}
		if sleep.For(ctx, time.Second) != nil || time.Since(since) > adminLimit {
			return fmt.Errorf("after %v without progress, the shards should be at rest: %w", adminLimit, err)
		}
	}
}
