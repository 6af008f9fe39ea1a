package statement

import (
	"maps"
	"slices"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/membership"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// Position is what a statement says of one replica of its author.
type Position struct {
	Replica       membership.ReplicaID
	Term          uint64
	Last, Applied raftlog.EntryID
	// Members is a digest of the shard's members as of Applied.
	Members uint64
}

// furthest combines two positions of one replica.
func (p Position) furthest(other Position) Position {
	if p.Applied.Before(other.Applied) {
		p.Applied, p.Members = other.Applied, other.Members
	}
	if p.Last.Before(other.Last) {
		p.Last = other.Last
	}
	p.Term = max(p.Term, other.Term)
	return p
}

// positions is one node's statement about its link to one peer, by shard.
type positions map[uint32]Position

func (s positions) append(buf []byte) []byte {
	buf = codec.AppendUint(buf, len(s))
	for _, shard := range slices.Sorted(maps.Keys(s)) {
		p := s[shard]
		buf = codec.AppendUints(buf, uint64(shard), uint64(p.Replica), p.Term, p.Last.Index, p.Last.Term)
		buf = codec.AppendFixed(codec.AppendUints(buf, p.Applied.Index, p.Applied.Term), p.Members)
	}
	return buf
}

func readPositions(r *codec.Reader) positions {
	s := positions{}
	for range r.Count() {
		shard := uint32(r.Uint())
		s[shard] = Position{
			Replica: membership.ReplicaID(r.Uint()),
			Term:    r.Uint(),
			Last:    raftlog.EntryID{Index: r.Uint(), Term: r.Uint()},
			Applied: raftlog.EntryID{Index: r.Uint(), Term: r.Uint()},
			Members: r.Fixed(),
		}
	}
	return s
}
