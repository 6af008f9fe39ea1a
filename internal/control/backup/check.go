package backup

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/desk"
)

// A restore's pieces are to load each shard, then to check each shard's image, and then to check each band of the log.

// joinRestore makes this process one of the workers that restore the plan.
func (r *restorer) joinRestore(ctx context.Context) {
	r.quit()
	job := fmt.Sprint("restore ", r.origin.Cluster, " ", r.plan.Time, " ", r.plan.Name)
	crew, leave := join(ctx, job, 2*len(r.plan.Images)+r.plan.Bands(), r.cluster.askDesk)
	r.crew, r.shards = crew, newShardReader(r.plan, r.Scratch, r.checked.add)
	r.quit = func() {
		leave()
		r.shards.close()
	}
}

// checkObjects returns once all that the plan needs has been read, by this worker or by others.
func (r *restorer) checkObjects(ctx context.Context) error {
	shards := len(r.plan.Images)
	// Another worker may do all the checking, so this one's --scratch is tried here.
	trial, err := newSpool(r.Scratch, 0)
	if err != nil {
		return err
	}
	defer trial.file.Close()

	var left atomic.Int64
	left.Store(int64(shards + r.plan.Bands()))
	r.show(func() string { return fmt.Sprintf("%d pieces are left to check; read %v", left.Load(), r.checked) })
	return r.crew.work(ctx, shift{
		troubled: afterAnOutage,
		wanted: func(context.Context) (claims []desk.Claim, over bool, _ error) {
			rounds, taken := r.crew.tally()
			view := r.cluster.view()
			undone, hasBand := 0, len(r.shards.sorting) > 0
			for piece := len(rounds) - 1; piece >= shards; piece-- {
				isBand := piece >= 2*shards
				// What an interrupted run has loaded is not read again.
				if rounds[piece] > 0 || !isBand && r.begun(view) && view.Shards[piece-shards].Whole {
					continue
				}
				// Bands are few and large, so a worker asks for one at a time.
				if undone++; !taken[piece] && !(isBand && hasBand) {
					claims, hasBand = append(claims, desk.Claim{Piece: uint32(piece)}), hasBand || isBand
				}
			}
			left.Store(int64(undone))
			return claims, undone == 0, nil
		},
		do: func(ctx context.Context, claim desk.Claim) (done bool, err error) {
			switch band := int(claim.Piece) - 2*shards; {
			case band < 0:
				err = r.shards.checkImage(ctx, claim.Piece-uint32(shards))
			case r.plan.Bands() == 1:
				err = r.shards.withLog(ctx, band, func(*spool) error { return nil })
			default:
				err = r.shards.checkBand(ctx, band)
			}
			return err == nil, err
		},
	})
}

func (r *shardReader) checkImage(ctx context.Context, shard uint32) error {
	for _, name := range r.plan.Images[shard].Parts {
		size, err := r.plan.Series.CheckPart(ctx, name)
		if err != nil {
			return err
		}
		r.read(size)
	}
	return nil
}

func (r *shardReader) checkBand(ctx context.Context, band int) error {
	r.sorting <- struct{}{}
	defer func() { <-r.sorting }()
	return r.plan.ReplayBand(ctx, band, r.read, archive.TakeNothing)
}
