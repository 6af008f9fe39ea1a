package backup

import (
	"fmt"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// checkSettings refuses a cluster that would drop outcomes which the old one's clients count on. Its settings can't be changed later.
func (c *RestoreConfig) checkSettings(old, now cluster.Settings) error {
	if !c.ForgetOutcomes && (now.Window < old.Window || max(now.KeepOutcomes, now.Window) < old.KeepOutcomes) {
		return fmt.Errorf("the backup's cluster had --window %v and --keep-outcomes %v, and this one has %v and %v, so it would forget outcomes that clients may yet ask for. "+
			"Found one with no less, or give --forget-outcomes", old.Window, old.KeepOutcomes, now.Window, now.KeepOutcomes)
	}
	if now.Replicas < old.Replicas {
		c.Say(fmt.Sprintf("this cluster has --replicas %d, where the backup's had %d", now.Replicas, old.Replicas))
	}
	return nil
}
