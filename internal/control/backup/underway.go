package backup

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/followup"
	"github.com/parcelwise/waybill/internal/engine/lock"
)

// privateRecords is what one shard knows of follow-ups.
type privateRecords struct {
	state followup.State
	slots []followup.Slot
	// deferred has those that the shard has taken, and keeps behind locks.
	deferred []*lock.Deferred
	// spent has a number for each target, and done one for each source. Follow-ups up to these have been delivered.
	spent, done map[uint32]uint64
}

func newPrivateRecords() *privateRecords {
	return &privateRecords{spent: map[uint32]uint64{}, done: map[uint32]uint64{}}
}

func (p *privateRecords) add(key, head []byte) (err error) {
	if len(key) != len(followup.Key{}) {
		return nil
	}
	switch index := followup.Key(key).Index(); followup.Key(key) {
	case followup.StateKey():
		p.state, err = followup.ReadState(head)
	case followup.SlotKey(index):
		var slot followup.Slot
		slot, err = followup.ReadSlot(slices.Clone(head))
		p.slots = append(p.slots, slot)
	case followup.DeferredKey(int(index)):
		var deferred *lock.Deferred
		if deferred, err = lock.ReadDeferred(head); deferred != nil {
			p.deferred = append(p.deferred, deferred)
		}
	case followup.ReceiptKey(index):
		var receipt followup.Receipt
		receipt, err = followup.ReadReceipt(head)
		p.spent[index] = receipt.Through
	case followup.MarkKey(index):
		var mark followup.Mark
		mark, err = followup.ReadMark(head)
		p.done[index] = mark.Number
	}
	return err
}

// underWay finds the follow-ups and the commits of parts that a source has queued and their target has not done. Shards come in
// any order, so both sides wait in a spool, by target: first all targets' marks, then what is queued for them, then what they have deferred.
type underWay struct {
	mu     sync.Mutex
	spool  *spool
	shards uint32
}

func newUnderWay(dir string, shards int) (*underWay, error) {
	spool, err := newSpool(dir, 3*shards)
	return &underWay{spool: spool, shards: uint32(shards)}, err
}

func (u *underWay) close() { _ = u.spool.file.Close() } // Nothing more is read from it.

func (u *underWay) add(shard uint32, p *privateRecords) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	for source, number := range p.done {
		if err := u.spool.add(shard, codec.AppendUints(nil, uint64(source), number)); err != nil {
			return err
		}
	}
	slices.SortStableFunc(p.deferred, func(a, b *lock.Deferred) int { return cmp.Compare(a.Place, b.Place) })
	for _, deferred := range p.deferred {
		if err := u.spool.add(2*u.shards+shard, deferred.Data); err != nil {
			return err
		}
	}
	slices.SortFunc(p.slots, func(a, b followup.Slot) int { return cmp.Compare(a.Number, b.Number) })
	for _, slot := range p.slots {
		if slot.Number <= p.spent[slot.Target] {
			continue
		}
		line := shard | slot.Target&followup.Ends // The target's marks number the line by its source.
		queued := codec.AppendBytes(codec.AppendUints(nil, uint64(line), slot.Number), slot.Data)
		if err := u.spool.add(u.shards+followup.ShardOf(slot.Target), queued); err != nil {
			return err
		}
	}
	return nil
}

// each visits them once all shards are added. Those from one shard to another come in the order in which they would apply.
// The sources come in a fixed order too, so that each export of a cut gives an import the same records.
func (u *underWay) each(visit func(*api.QueuedFollowUp) error) error {
	for target := range u.shards {
		done := map[uint64]uint64{}
		err := u.spool.each(target, func(mark []byte) error {
			r := codec.NewReader(mark)
			source := r.Uint()
			done[source] = r.Uint()
			return r.Err()
		})
		if err != nil {
			return err
		}
		visitEncoded := func(encoded []byte) error {
			queued := new(api.QueuedFollowUp)
			if err := queued.UnmarshalVT(encoded); err != nil || queued.FollowUp == nil {
				return err // One without operations only releases a lock.
			}
			return visit(queued)
		}
		if err := u.spool.each(2*u.shards+target, visitEncoded); err != nil {
			return err
		}
		bySource := map[uint64][][]byte{}
		err = u.spool.each(u.shards+target, func(slot []byte) error {
			r := codec.NewReader(slot)
			if source, number := r.Uint(), r.Uint(); number > done[source] {
				bySource[source] = append(bySource[source], r.Bytes())
			}
			return r.Err()
		})
		if err != nil {
			return err
		}
		for _, source := range slices.Sorted(maps.Keys(bySource)) {
			for _, encoded := range bySource[source] {
				if err := visitEncoded(encoded); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
