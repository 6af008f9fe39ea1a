package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/parcelwise/waybill/internal/base/timeout"
)

// ErrUnlisted means that to go on, a recovery would have to give up more than it has told the operator of.
var ErrUnlisted = errors.New("more has been lost than was listed")

// A consent is to the losses that a recovery has listed, each once. The recovery runs for minutes, and gives up nothing else.
type consent struct {
	listed  map[uint32]Loss
	inDoubt InDoubt
	// exceededAt is since when each look has found more.
	exceededAt time.Time
}

func consentTo(listed []Loss, inDoubt InDoubt) *consent {
	c := &consent{listed: map[uint32]Loss{}, inDoubt: inDoubt}
	for _, loss := range listed {
		c.listed[loss.Shard] = loss
	}
	return c
}

// losses returns none unless it covers all, since to revive any shard gives up every disk that is away.
func (c *consent) losses(ctx context.Context, r *remote) ([]Loss, error) {
	view := r.view()
	maps.DeleteFunc(c.listed, func(shard uint32, _ Loss) bool { return view.Shards[shard].Serves })
	losses, err := r.losses(ctx, c.inDoubt)
	if err != nil {
		return nil, err
	}
	var others []uint32
	for _, loss := range losses {
		if !c.covers(loss) {
			others = append(others, loss.Shard)
		}
	}
	if len(others) == 0 {
		c.exceededAt = time.Time{}
		return losses, nil
	}
	err = fmt.Errorf("%w, in %d shards, such as shard %d. They were left as they are: bring their disks back, or run this again to list them", ErrUnlisted, len(others), others[0])
	// A shard whose replicas are just being brought in can look lost for a moment.
	if c.exceededAt.IsZero() {
		c.exceededAt = time.Now()
	} else if time.Since(c.exceededAt) > timeout.Longest {
		err = final{err}
	}
	return nil, err
}

func (c *consent) covers(loss Loss) bool {
	listed, is := c.listed[loss.Shard]
	lostAgain := loss.founded == loss.generation && loss.founded > listed.founded
	worse := loss.founded < listed.founded || loss.Time < listed.Time
	// A witness that has restarted since would leave writes in doubt that the operator has not been shown.
	worse = worse || loss.Overwritten < listed.Overwritten
	// Another survivor would lack other events than those that were listed.
	worse = worse || loss.HasHoles && (!listed.HasHoles || loss.node != listed.node)
	return is && !lostAgain && !worse
}
