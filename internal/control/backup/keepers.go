package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// If over half of the keepers have lost their disks, no closed link can open, so a recovery gives them up. But if their old
// machines still run, they hold statements that nobody can withdraw, and a replica that reboots among them would
// go on by those. So the operator has to say that they are off, as in old_machines.go. See journal/statements.md.

// LostKeepers is zero unless over half of the keepers are not among the disks that the nodes run on.
type LostKeepers struct {
	Lost bool
	// mayRun is set unless half are accounted for, by counting the disks that have been replaced within their machines.
	mayRun   bool
	revision uint64
}

// CheckOldMachines fails if the keepers' old machines may still run.
func (l LostKeepers) CheckOldMachines() error {
	if !l.mayRun {
		return nil
	}
	return errors.New("most keepers are on other machines than their lost disks were, or have rebooted. " +
		"If the old machines still run, they may serve old data. Switch them off, and then give --old-machines-off")
}

// FindLostKeepers asks every node. It changes nothing.
func FindLostKeepers(ctx context.Context, client *admin.Client) (lost LostKeepers, err error) {
	r, err := connect(ctx, client)
	if err != nil {
		return lost, err
	}
	defer r.close()
	err = r.persist(ctx, func() error {
		answers, err := r.gatherAnswers(ctx, r.view())
		lost = countKeepers(answers)
		return err
	})
	return lost, err
}

func countKeepers(answers map[cluster.NodeID]*feed.Held) LostKeepers {
	var keepers cluster.Keepers
	for _, held := range answers {
		if held.Keepers.Revision > keepers.Revision {
			keepers = held.Keepers
		}
	}
	runs := func(k cluster.Keeper) bool { return answers[k.Node] != nil && answers[k.Node].Disk == k.Disk }
	if keepers.List.Half(runs) {
		return LostKeepers{}
	}
	accountedFor := func(k cluster.Keeper) bool {
		return runs(k) || answers[k.Node] != nil && slices.Contains(answers[k.Node].MachineDisks, k.Disk)
	}
	return LostKeepers{Lost: true, mayRun: !keepers.List.Half(accountedFor), revision: keepers.Revision}
}

// Drop gives the keepers up, if they are lost. It first rebuilds the catalog if that is down.
func (l LostKeepers) Drop(ctx context.Context, client *admin.Client, say func(string)) error {
	if !l.Lost {
		return nil
	}
	r, err := connect(ctx, client)
	if err != nil {
		return err
	}
	defer r.close()
	return r.persist(ctx, func() error {
		if _, err := r.mendCatalog(ctx, say); err != nil {
			return err
		}
		return r.call(ctx, "keepers/drop", admin.DropKeepersRequest{Revision: l.revision}, new(struct{}))
	})
}
