package shard

import "time"

// ProvenSince reports whether the replica has applied every write that was acknowledged before a moment of the node's stale.Clock.
func (r *Replica) ProvenSince(moment time.Duration) bool {
	return r.mayProve() && r.proofs.Since(moment, r.state.Applied.Index)
}

// ProvenAt returns the latest such moment, or 0.
func (r *Replica) ProvenAt() time.Duration {
	if !r.mayProve() {
		return 0
	}
	return r.proofs.At(r.state.Applied.Index)
}

// SeekProof asks for such a proof, unless one is on its way. If it has asked, it must be flushed.
func (r *Replica) SeekProof(moment time.Duration) (asked bool) {
	if asked = r.mayProve() && r.proofs.AskSince(moment, r.roster.env.ProofTime); asked {
		r.askForProof(true)
	}
	return asked
}
