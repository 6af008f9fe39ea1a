package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/control/admin"
)

// LostFollowUps counts those that forced recoveries have cost, and that are still listed.
type LostFollowUps struct {
	// Effects were lost by their targets. Writes were lost by their sources, and their follow-ups have applied.
	Effects, Writes, InDoubt int
	// Parts is at least the number of parts that may have been torn from their writes. Gaps add the releases of locks to it.
	Parts int
}

func (l LostFollowUps) String() string {
	text := fmt.Sprintf("%d have lost their effects, %d have lost their writes, and %d are in doubt", l.Effects, l.Writes, l.InDoubt)
	if l.Parts > 0 {
		text += fmt.Sprintf(". Besides, up to %d parts may have been torn from their writes", l.Parts)
	}
	return text
}

// ErrRetired means that the shards answer no calls, and so can't compare their follow-ups.
var ErrRetired = errors.New("the cluster is retired")

// Reconcile follows Recover. It has the recovered shards and all others compare their follow-ups, which
// a pair does by itself only with its next delivery. So when it returns, the shards' lists are whole. The count also has all that they did for those that are gone.
func Reconcile(ctx context.Context, client *admin.Client, gone Gone, say func(string)) (lost LostFollowUps, _ error) {
	r, err := connect(ctx, client)
	if err != nil {
		return lost, err
	}
	defer r.close()
	view := r.view()
	if view.Retired {
		return lost, ErrRetired
	}
	defer showProgress(say, func() string { return "the shards are comparing their follow-ups" })()
	_, used, err := r.client.AllRefused(ctx, len(view.Shards), gone...)
	if err != nil {
		return lost, err
	}
	recovered := func(shard int) bool {
		generation := view.Shards[shard].Generation
		return generation > 0 && (view.Restore == nil || generation > view.Restore.Last)
	}
	// A recovered shard may have lost all that showed it to have had follow-ups. The other of the pair then shows it.
	err = r.client.Reconcile(ctx, len(used), func(source, target int) bool {
		return (recovered(source) && used[target] || recovered(target) && used[source]) && !gone.has(source) && !gone.has(target)
	})
	if err != nil {
		return lost, err
	}
	lists, _, err := r.client.AllRefused(ctx, len(used), gone...)
	if err != nil {
		return lost, err
	}
	orphans, err := r.client.Orphans(ctx, len(used), gone, gone)
	for _, list := range append(lists, orphans...) {
		for _, listed := range list {
			lost.add(listed)
		}
	}
	return lost, err
}

func (l *LostFollowUps) add(listed *api.RefusedFollowUp) {
	switch {
	case listed.Part:
		l.Parts++
	case listed.Gap.GetParts():
		l.Parts += int(listed.Gap.Count)
	case listed.InDoubt:
		l.InDoubt++
	case listed.Gap.GetLostByTarget():
		l.Effects += int(listed.Gap.Count)
	default:
		l.Writes += int(listed.Gap.GetCount())
	}
}
