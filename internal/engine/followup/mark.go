package followup

import (
	"math/bits"

	"github.com/parcelwise/waybill/api"
)

// Mark sums up the follow-ups that a target has done for one source. The zero Mark has none.
type Mark struct {
	// Number and Term are those of the last. After a forced recovery, a number alone may name two.
	Number, Term uint64
	// Count goes round. Digest is of all their numbers and terms.
	Count, Digest uint32
}

// Next returns the mark with one more. The digest is part of the format.
func (m Mark) Next(number, term uint64) Mark {
	const odd = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(number+term*odd, odd)
	digest := ((high ^ low) + uint64(m.Digest)) * odd
	return Mark{Number: number, Term: term, Count: m.Count + 1, Digest: uint32(digest >> 32)}
}

// MarkOf undoes Fill.
func MarkOf(m *api.DeliveryMark) Mark {
	return Mark{Number: m.GetNumber(), Term: m.GetTerm(), Count: m.GetCount(), Digest: m.GetDigest()}
}

// Fill makes a message the mark as nodes send it, and returns that.
func (m Mark) Fill(message *api.DeliveryMark) *api.DeliveryMark {
	message.Number, message.Term, message.Count, message.Digest = m.Number, m.Term, m.Count, m.Digest
	return message
}

// Gap describes the follow-ups that are in a later mark, and not in m.
func (m Mark) Gap(later Mark, d *api.Delivery) *api.FollowUpGap {
	count := max(0, int32(later.Count-m.Count))
	return &api.FollowUpGap{Source: d.Source, Target: d.Target, After: m.Number, Through: later.Number, Count: uint32(count), Parts: d.Ends}
}

// Receipt is what a source has logged of a target's answers.
type Receipt struct {
	Mark Mark
	// Through is a number. A slot for that target that has no higher one is spent.
	Through uint64
}
