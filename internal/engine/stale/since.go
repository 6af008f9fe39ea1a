package stale

import "time"

// A list is a strong read by the same means: it waits for a proof that is younger than itself.

// Since reports whether the replica has a proof for a moment, or for a later one.
func (p *Proofs) Since(moment time.Duration, applied uint64) bool {
	p.apply(applied)
	return p.provenAt >= moment
}

// At returns the moment of the latest proof, or 0.
func (p *Proofs) At(applied uint64) time.Duration {
	p.apply(applied)
	return p.provenAt
}

// AskSince reports whether to ask urgently for such a proof. A question may be lost, so it is repeated.
func (p *Proofs) AskSince(moment, now time.Duration) bool {
	if p.urgedAt >= moment && now-p.urgedAt < 2*leastGap {
		return false
	}
	p.askedAt, p.urgedAt = now, now
	return true
}
