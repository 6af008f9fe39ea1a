package entry

import (
	"math"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// Closed is the fence of a shard whose restore has not finished.
const Closed = math.MaxUint64

// Times are a shard's replicated clocks, in microseconds. Package once moves them on.
// None of the first four ever goes back, and KeptFrom <= Horizon <= Time.
type Times struct {
	// Time is the latest cluster time at which an owner decided anything.
	Time uint64
	// Horizon is the lowest seq that may still be applied.
	Horizon uint64
	// KeptFrom is the lowest seq whose completion record is sure to be kept.
	KeptFrom uint64
	// Skipped is the part of Time that may not have passed.
	Skipped uint64
	// Fence is above every id that an earlier generation of the shard may have
	// decided. Lost is at most Fence, and above those whose decision may have had
	// effects elsewhere. Both are 0 once KeptFrom has passed the fence.
	Fence, Lost uint64
	// These are the stretches that Horizon and KeptFrom have not counted, and leap on arrival.
	HorizonGap, KeptGap Gap
	// LaterGaps is all the time after KeptGap that has not counted either. It is 0 without one.
	LaterGaps uint64
	// Keeping is zero, unless the time for which outcomes are kept is changing.
	Keeping Keeping
	// Excess may not have passed either, but is too little to skip.
	Excess uint32
	// Unmetered is set on times from below format 5, which had no odometer.
	Unmetered bool
}

// A Gap is a stretch of a shard's time, or zero.
type Gap struct{ From, To uint64 }

// Keeping has the spans by which KeptFrom is to trail the time.
type Keeping struct {
	// Longer is one that KeptFrom has yet to fall back to.
	Longer uint64
	// Shorter is the latest shortening. Sooner is an earlier one that is due before it, so that small steps put nothing off.
	Shorter, Sooner Shortening
}

// A Shortening was first logged at the time Since, and takes effect when the odometer reads Due.
type Shortening struct{ Span, Since, Due uint64 }

// Odometer runs only with time that surely passed. Records' deadlines are readings of it.
func (t *Times) Odometer() uint64 { return t.Time - t.Skipped }

// An entry's first byte says which parts its times have. Below format 5 it was plain or fenced.
const (
	plain = 1 << iota
	fenced
	metered
	gapped
	gappedAgain
	changing
)

// AppendTimes starts an entry.
func AppendTimes(buf []byte, t Times) []byte {
	parts := byte(plain)
	if t.Fence != 0 {
		parts = fenced
	}
	if !t.Unmetered {
		parts |= metered
	}
	if t.HorizonGap.To|t.KeptGap.To != 0 {
		parts |= gapped
	}
	if t.LaterGaps != 0 {
		parts |= gappedAgain
	}
	if t.Keeping != (Keeping{}) {
		parts |= changing
	}
	if buf = append(buf, parts); t.Fence != 0 {
		buf = codec.AppendUint(codec.AppendFixed(buf, t.Fence), t.Lost)
	}
	buf = codec.AppendFixed(buf, t.Time)
	if t.Unmetered {
		buf = codec.AppendUints(buf, t.Time-t.Horizon, t.Horizon-t.KeptFrom)
	} else {
		buf = codec.AppendUints(buf, t.Time-t.Horizon, t.Horizon-t.KeptFrom, t.Skipped, uint64(t.Excess))
	}
	if parts&gapped != 0 {
		buf = t.KeptGap.append(t.HorizonGap.append(buf, t.Time), t.Time)
	}
	if parts&gappedAgain != 0 {
		buf = codec.AppendUint(buf, t.LaterGaps)
	}
	if k := &t.Keeping; parts&changing != 0 {
		buf = codec.AppendUints(buf, k.Longer, k.Shorter.Span, k.Shorter.Since, k.Shorter.Due, k.Sooner.Span, k.Sooner.Since, k.Sooner.Due)
	}
	return buf
}

func (g Gap) append(buf []byte, time uint64) []byte {
	if g.To == 0 {
		return append(buf, 0)
	}
	return codec.AppendUints(buf, g.To-g.From, time-g.To)
}

func (g *Gap) read(r *codec.Reader, time uint64) {
	if length := r.Uint(); length != 0 {
		g.To = time - r.Uint()
		g.From = g.To - length
	}
}

// Read fills zero times with what AppendTimes wrote.
func (t *Times) Read(r *codec.Reader) {
	parts := r.Uint()
	switch parts &^ (metered | gapped | gappedAgain | changing) {
	case plain:
	case fenced:
		t.Fence, t.Lost = r.Fixed(), r.Uint()
	default:
		r.Fail()
	}
	t.Time, t.Unmetered = r.Fixed(), parts&metered == 0
	var n [4]uint64
	if t.Unmetered {
		r.Uints(n[:2])
	} else {
		r.Uints(n[:])
	}
	t.Horizon, t.KeptFrom, t.Skipped, t.Excess = t.Time-n[0], t.Time-n[0]-n[1], n[2], uint32(n[3])
	if parts&gapped != 0 {
		t.HorizonGap.read(r, t.Time)
		t.KeptGap.read(r, t.Time)
	}
	if parts&gappedAgain != 0 {
		t.LaterGaps = r.Uint()
	}
	if parts&changing != 0 {
		var k [7]uint64
		r.Uints(k[:])
		t.Keeping = Keeping{k[0], Shortening{k[1], k[2], k[3]}, Shortening{k[4], k[5], k[6]}}
	}
}
