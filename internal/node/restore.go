package node

import (
	"errors"
	"fmt"

	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/shard"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// load founds a generation of a shard on this node, from an image and the entries after it.
func (t *transfer) load() error {
	generation := t.number("generation")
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
	t.patience = timeout.Destination
	summary, staged, err := t.stage(id)
	if err != nil {
		return err
	}
	return t.found(id, func(c *core.Core, reply func(bool)) { c.Restore(summary, generation, staged, reply) })
}

// found returns once the generation that begin offers to the core is durable.
func (t *transfer) found(id uint32, begin func(c *core.Core, reply func(installed bool))) error {
	n, verdict := t.node, make(chan bool, 1)
	n.inbox.addDone(func() { begin(n.core, func(installed bool) { verdict <- installed }) })
	select {
	case installed := <-verdict:
		if !installed {
			return fmt.Errorf("this node declined the new generation of shard %d", id)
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
	if err = n.extend(&summary, staged, in.Message); err == nil {
		err = n.store.CheckCopy(staged, t.pulseSeldom(t.stream()))
	}
	return summary, staged, err
}
