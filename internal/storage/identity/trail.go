package identity

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// maxTrail bounds a trail. A disk that has gone back by more than half as many such runs passes for a fork.
const maxTrail = 64

// maxIdle bounds the idle runs besides.
const maxIdle = 8

// Trail has marks of one disk: of its last runs that took part, and of those that it has missed.
// Those of its idle runs name no disk, so that none fails them.
type Trail []Mark

func (m Mark) start() Mark { return Mark{Disk: m.Disk, Boot: m.Boot} }

func (t Trail) has(m Mark) bool {
	return slices.ContainsFunc(t, func(own Mark) bool { return own.SameBoot(m) && own.Position >= m.Position })
}

// Append appends the trail's encoding to buf.
func (t Trail) Append(buf []byte) []byte {
	buf = codec.AppendUint(buf, len(t))
	for _, m := range t {
		buf = m.Append(buf)
	}
	return buf
}

// ReadTrail reads what Append wrote.
func ReadTrail(r *codec.Reader) (t Trail) {
	for range r.Count() {
		t = append(t, ReadMark(r))
	}
	return t
}

// WithPartsIn returns the trail, but with each idle run counted as having taken part if an earlier trail has it so.
// A run that gave its word has helped others to go on, though its own disk never learns that.
func (t Trail) WithPartsIn(earlier Trail) Trail {
	t = slices.Clone(t)
	for i, m := range t {
		if j := slices.IndexFunc(earlier, func(e Mark) bool { return e.Boot == m.Boot && e.Disk != 0 }); m.Disk == 0 && j >= 0 {
			t[i].Disk = earlier[j].Disk
		}
	}
	return t
}
