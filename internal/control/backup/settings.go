package backup

import (
	"context"
	"fmt"
	"net/http"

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

// restoreReplicas comes before the shards are sent, so that they have all when the cluster opens. It never lowers their number.
func (r *restorer) restoreReplicas(ctx context.Context) error {
	return r.restoreSettings(ctx, func(name string) bool {
		return name == "replicas" && r.origin.Settings.Replicas > r.cluster.view().Settings.Replicas
	})
}

// restoreOtherSettings comes last, so that a run that is interrupted leaves no setting of its cut.
func (r *restorer) restoreOtherSettings(ctx context.Context) error {
	return r.restoreSettings(ctx, func(name string) bool { return name != "replicas" })
}

func (r *restorer) restoreSettings(ctx context.Context, picks func(name string) bool) error {
	now := r.cluster.view().Settings
	for _, option := range cluster.Options {
		was, is := option.Get(&r.origin.Settings), option.Get(&now)
		if was == is || !picks(option.Name) || !option.Chosen(&r.origin.Settings) && !option.Chosen(&now) {
			continue
		}
		stays := fmt.Sprintf("%s was %s at the cut, and stays %s", option.Name, was, is)
		if option.Chosen(&now) {
			r.Say(stays + ", as this cluster was given that")
			continue
		}
		request := admin.SetRequest{Name: option.Name, Value: was, KeepLess: true}
		switch err := r.cluster.persist(ctx, func() error { return r.cluster.call(ctx, "config", request, new(admin.Edited)) }); {
		case refusedWith(err, http.StatusBadRequest):
			r.Say(fmt.Sprintf("%s: %v", stays, err))
		case err != nil:
			return fmt.Errorf("setting %s: %w", option.Name, err)
		default:
			r.Say(fmt.Sprintf("%s is now %s, as at the cut", option.Name, was))
		}
	}
	return nil
}
