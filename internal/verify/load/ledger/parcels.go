package ledger

import (
	"iter"
	"math/rand/v2"
	"strconv"
	"sync"
)

const (
	maxBins = 256
	// pickTries bounds the search for a parcel with no open write.
	pickTries = 4
)

// parcels holds every parcel of the run, in bins that each have their own lock.
// A parcel's index is its place in its bin times maxBins, plus the bin's number.
//
// A scan goes to a random slot of the live set. If the slot is empty or its
// parcel is delivered, a new parcel takes it. A slow write never holds another
// up: the next one passes its parcel over.
type parcels struct {
	prefix      string
	slotsPerBin int
	bins        []bin
	// scattered keys are in no order of age, as with many shippers. A store has less to merge if they are.
	scattered bool
	// endAtDelivery keeps cash from parcels that are delivered.
	endAtDelivery bool
}

type bin struct {
	mu  sync.Mutex
	all []parcel
	// live holds places in all.
	live []uint32
	// deadlines goes with all, in an aged run. They are seconds since 1970.
	deadlines []uint32
	_         [48]byte // Fills the cache lines.
}

func newParcels(prefix string, live int) *parcels {
	bins := min(maxBins, 1+live/64)
	return &parcels{prefix: prefix, slotsPerBin: max(1, live/bins), bins: make([]bin, bins)}
}

func (ps *parcels) key(index uint32) string {
	if ps.scattered {
		index *= 0x9e3779b1 // An odd factor, so no two collide.
	}
	var room [64]byte
	return string(strconv.AppendUint(append(room[:0], ps.prefix...), uint64(index), 10))
}

func (ps *parcels) begin(kind Kind, random *rand.Rand) Write {
	number := random.IntN(len(ps.bins))
	b := &ps.bins[number]
	b.mu.Lock()
	defer b.mu.Unlock()

	place := ps.choose(b, kind, random)
	p := &b.all[place]
	p.open, p.openKind = true, kind

	index := place*maxBins + uint32(number)
	w := Write{Target: Target{parcel: true, index: index}, kind: kind, before: p.acked, eventSeed: random.Uint64()}
	if kind == Cash {
		w.amount = payment(index, p.acked.payments)
	}
	return w
}

// choose returns the place of a parcel that can take a write of the given kind.
func (ps *parcels) choose(b *bin, kind Kind, random *rand.Rand) uint32 {
	slots := ps.slotsPerBin
	if kind == Cash {
		// Cash is nearly always paid for a parcel that exists.
		slots = min(slots, len(b.live)+1)
	}
	var slot int
	for range pickTries {
		slot = random.IntN(slots)
		if slot >= len(b.live) {
			b.live = append(b.live, 0)
			return b.arrive(len(b.live) - 1)
		}
		p := b.all[b.live[slot]]
		if (kind == Scan || ps.endAtDelivery) && p.issued().delivered() || p.acked.payments == maxPayments {
			break
		}
		if !p.open {
			return b.live[slot]
		}
	}
	return b.arrive(slot)
}

func (b *bin) arrive(slot int) uint32 {
	b.live[slot] = uint32(len(b.all))
	b.all = append(b.all, parcel{})
	return b.live[slot]
}

func (ps *parcels) pick(random *rand.Rand) (Target, bool) {
	number := random.IntN(len(ps.bins))
	b := &ps.bins[number]
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.live) == 0 {
		return Target{}, false
	}
	return Target{parcel: true, index: b.live[random.IntN(len(b.live))]*maxBins + uint32(number)}, true
}

// update calls change with the parcel locked.
func (ps *parcels) update(index uint32, change func(*parcel)) {
	b := &ps.bins[index%maxBins]
	b.mu.Lock()
	defer b.mu.Unlock()
	change(&b.all[index/maxBins])
}

func (ps *parcels) get(index uint32) (found parcel) {
	ps.update(index, func(p *parcel) { found = *p })
	return found
}

func (ps *parcels) applied(w Write, event uint64) {
	ps.update(w.Target.index, func(p *parcel) {
		*p = parcel{digest: extend(p.digest, event), acked: w.before.after(w.kind)}
	})
}

func (ps *parcels) notApplied(w Write) {
	ps.update(w.Target.index, func(p *parcel) { p.open = false })
}

// Parcels returns the number of parcels, and each of them once in random order,
// so that any first few are a fair sample. No write may begin meanwhile.
func (l *Ledger) Parcels(random *rand.Rand) (int, iter.Seq[Target]) {
	var indexes []uint32
	for number := range l.parcels.bins {
		for place := range l.parcels.bins[number].all {
			indexes = append(indexes, uint32(place*maxBins+number))
		}
	}
	return len(indexes), func(yield func(Target) bool) {
		for i := range indexes {
			j := i + random.IntN(len(indexes)-i)
			indexes[i], indexes[j] = indexes[j], indexes[i]
			if !yield(Target{parcel: true, index: indexes[i]}) {
				return
			}
		}
	}
}
