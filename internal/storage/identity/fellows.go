package identity

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Two runs from one disk may both have taken part although no copy of the cluster exists: the disk was put back, and
// those who had seen the lost run were away. But all disks of a copy start in doubt. So a shard serves there only if all
// its voters have run there too, or if a replica has gone on without one. In the first case, any majority of the original
// has a second disk that has run twice. A disk is therefore only behind if neither side has gone on without a voter, and
// no other disk on either side fails a mark.

// Fellows is what a node tells a disk that may fail its mark, about the other nodes that it shares shards with.
type Fellows uint8

const (
	// NotVouchedFor means that the node may have served without one of them since that disk last met it, or that it has forked too.
	// Programs up to 1.4.0 say nothing else.
	NotVouchedFor Fellows = iota
	// SomeUnheeded means that it has not, but that some of them are away, or that another disk, or its own, may have gone back too.
	SomeUnheeded
	// AllHeeded means that it has not, and that it is in contact with them all.
	AllHeeded
)

// MissVoter notes that a replica goes on without a voter's word, for which no statement stands in.
func (id *Identity) MissVoter() {
	id.Runs = slices.Clone(id.Runs)
	id.Runs[len(id.Runs)-1].MissedNone = false
}

// MissesNone reports whether MissVoter has not been called in the present run.
func (id *Identity) MissesNone() bool { return id.Runs[len(id.Runs)-1].MissedNone }

// MissedNoneAfter reports whether it was called in no run after the last that a trail names. A copy begins with a new run.
func (id *Identity) MissedNoneAfter(t Trail) bool {
	for _, run := range slices.Backward(id.Runs) {
		if named := t.has(Mark{Disk: id.Disk, Boot: run.Boot}); named || !run.MissedNone {
			return named
		}
	}
	return id.Runs[0].Count == 1
}

// MayBeAlone reports whether nothing that the two know of themselves shows more than that this one disk has gone back.
func (id *Identity) MayBeAlone(e Evidence) bool {
	return e.Fellows != NotVouchedFor && !id.skipped(e.From) && !id.provenSince(e.marks()) && id.MissedNoneAfter(e.marks())
}

func (id *Identity) skipped(peer cluster.DiskID) bool {
	return slices.Contains(id.Skipped, peer) || slices.Contains(id.GivenUp, peer)
}
