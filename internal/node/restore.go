package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// load founds a generation of a shard on this node, from an image and the entries after it.
func (t *transfer) load() error {
	n, generation := t.node, t.number("generation")
	id, err := t.shard()
	if err != nil {
		return err
	}
	issued, err := t.await(timeout.Longest, func(c *core.Core) bool {
		return c.Map().Restoring() && c.Map().Generation(id) == generation && c.Trusted()
	})
	if !issued {
		return errors.Join(fmt.Errorf("this node does not expect generation %d of shard %d", generation, id), err)
	}
	summary, staged, err := t.stage(id)
	if err != nil {
		return err
	}
	verdict := make(chan bool, 1)
	_, err = ask(context.Background(), n, func(c *core.Core) bool {
		c.Restore(summary, generation, staged, func(installed bool) { verdict <- installed })
		return true
	})
	if err != nil {
		return err
	}
	select {
	case installed := <-verdict:
		if !installed {
			return fmt.Errorf("this node declined generation %d of shard %d", generation, id)
		}
		return nil
	case <-n.failed.Done():
		return errStopped
	}
}

func (t *transfer) stage(id uint32) (summary shard.Summary, staged state.Staged, err error) {
	n, in := t.node, feed.NewReader(t)
	leave, err := takePlace(t.ctx(), n.host.snapshots.copying)
	if err != nil {
		return summary, nil, errors.New("this node is busy with other shards")
	}
	defer leave()
	encoded, err := in.Message()
	if err != nil {
		return summary, nil, err
	}
	if summary, err = shard.DecodeSummary(encoded); err != nil || summary.Shard != id {
		return summary, nil, errors.Join(fmt.Errorf("this is no image of shard %d", id), err)
	}
	if staged, err = n.store.Stage(id, in); err != nil {
		return summary, nil, err
	}
	var scratch entry.Write
	err = n.store.Extend(staged, func() ([]byte, error) {
		data, err := in.Message()
		if err != nil {
			return nil, err
		}
		return data, summary.Take(data, &scratch)
	})
	if err != nil {
		staged.Discard()
	}
	return summary, staged, err
}
