package backup

import (
	"context"
	"errors"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// If over half of the keepers have lost their disks, no closed link can open, so a recovery gives them up. But if their old
// machines still run, they hold statements that nobody can withdraw, and a replica that reboots among them would
// go on by those. So the operator has to say that they are off, as in old_machines.go. See journal/statements.md.

// LostKeepers says whether over half of the keepers are not among the disks that the nodes run on.
type LostKeepers struct {
	Lost bool
	// Trusted is set whether or not they are.
	Trusted  TrustedDisks
	revision uint64
}

// CheckOldMachines fails if the keepers are lost. That a disk once ran on its node's machine does not show where it is now.
func (l LostKeepers) CheckOldMachines() error {
	if !l.Lost {
		return nil
	}
	return errors.New("if the keepers' lost disks still run on any machines, those may serve old data. " +
		"Make sure that none does, and then give --old-machines-off")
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
		for _, held := range answers {
			lost.Trusted = lost.Trusted || held.Trust.Announced != 0
		}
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
	return LostKeepers{Lost: true, revision: keepers.Revision}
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
