package liveness

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// This file gathers what tells one disk that has gone back from a copy of the cluster: see identity.Fellows.

// fellowsFor returns what to tell a peer whose run has yet to pass our mark.
func (t *Table) fellowsFor(to *peer) identity.Fellows {
	unheeded := func(p *peer) bool { return p.watched && p != to && !p.heeded() }
	switch {
	case to.claims.Disk != 0 && (to.verdict == identity.Forked || !t.identity.MissedNoneAfter(identity.Trail{to.cleared})):
		return identity.NotVouchedFor
	case to.claims.Disk == 0 || to.verdict != identity.Sound || t.identity.Cut || slices.ContainsFunc(t.peers, unheeded) || !t.accusesOnly(to):
		return identity.SomeUnheeded
	}
	to.vouchedUntil = t.now + timeout.Memory
	return identity.AllHeeded
}

// accusesOnly reports whether one peer has failed our mark for a while, and no other has lately. If our disk is from a copy, many
// sound ones fail its marks. They may share no shard with us, but they must not all take themselves for behind, and stop their own.
func (t *Table) accusesOnly(one *peer) bool {
	return t.now >= one.claimsSince+t.contact && !slices.ContainsFunc(t.peers, func(p *peer) bool {
		return p != one && (t.now < p.vouchedUntil || t.Estranged(p.id) && t.now < p.judgedAt+timeout.Memory)
	})
}

// heeded reports whether the peer's present run and ours live up to each other's marks.
func (p *peer) heeded() bool {
	return p.inContact && p.verdict == identity.Sound && p.claims.Boot.Nonce == p.agreed
}

// aloneBeside is identity.Evidence.Alone, for a packet of one node.
func (t *Table) aloneBeside(from cluster.NodeID) bool {
	return !slices.ContainsFunc(t.peers, func(p *peer) bool {
		return p.watched && p.id != from && !p.heeded() && !(p.heedsAllOthers && t.now < p.judgedAt+t.contact)
	})
}

// Undecided reports whether a peer's accusation may yet end, once the nodes that share shards with either of us are all in contact.
func (t *Table) Undecided(accuser cluster.NodeID) bool { return t.lookUp(accuser).undecided }

// weighFellows keeps what a packet says of its sender's fellows, for as long as we do not heed it.
func (t *Table) weighFellows(p *peer, h *Heartbeat) {
	if p.heedsAllOthers, p.undecided = false, false; p.verdict != identity.Sound {
		e := t.Evidence(p.id, h)
		p.heedsAllOthers, p.undecided = e.Passed && e.Fellows == identity.AllHeeded, t.identity.MayBeAlone(e)
	}
}

// trailWithFellows ends the trail with a mark of no disk and no run, which programs up to 1.4.0 pass over. So this needs no format.
func (h *Heartbeat) trailWithFellows() identity.Trail {
	if h.Fellows == identity.NotVouchedFor {
		return h.WitnessedTrail
	}
	return append(slices.Clip(h.WitnessedTrail), identity.Mark{Position: uint64(h.Fellows)})
}

func (h *Heartbeat) takeFellowsFromTrail() {
	n := len(h.WitnessedTrail) - 1
	if n <= 0 {
		return
	}
	if last := h.WitnessedTrail[n]; last.SameBoot(identity.Mark{}) && last.Position != 0 && last.Position <= uint64(identity.AllHeeded) {
		h.WitnessedTrail, h.Fellows = h.WitnessedTrail[:n], identity.Fellows(last.Position)
	}
}
