package backup

import (
	"context"
	"fmt"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
)

// A restore brings back the settings of its cut. One that the new cluster does not have at its default is an operator's choice, and stays.

// checkSettings refuses a cluster that would drop outcomes which the old one's clients count on.
func (c *RestoreConfig) checkSettings(old, now cluster.Settings) error {
	if now.KeepOutcomes == cluster.DefaultSettings().KeepOutcomes {
		now.KeepOutcomes = old.KeepOutcomes
	}
	if err := now.Check(); err != nil && !c.ForgetOutcomes {
		return fmt.Errorf("this cluster could not keep outcomes for as long as the backup's did: %w. Raise that, or give --forget-outcomes", err)
	}
	if !c.ForgetOutcomes && (now.Window < old.Window || max(now.KeepOutcomes, now.Window) < old.KeepOutcomes) {
		return fmt.Errorf("the backup's cluster had --window %v and --keep-outcomes %v, and this one would have %v and %v, so it would forget outcomes that clients may yet ask for. "+
			"Found one with no less, or give --forget-outcomes", old.Window, old.KeepOutcomes, now.Window, now.KeepOutcomes)
	}
	return nil
}

// restoreReplicas comes before the shards are sent, so that they have all when the cluster opens. The other settings come with the opening.
func (r *restorer) restoreReplicas(ctx context.Context) error {
	if r.origin.Settings.Replicas <= r.cluster.view().Settings.Replicas {
		return nil
	}
	return r.stepWithSettings(ctx, "replicas")
}

// stepWithSettings names each setting that the step has changed or left.
func (r *restorer) stepWithSettings(ctx context.Context, name string) error {
	var answer admin.Reconfigured
	err := r.step(ctx, name, nil, &answer)
	for _, note := range answer.Notes {
		r.Say(note)
	}
	return err
}
