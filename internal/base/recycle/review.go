package recycle

// usesPerReview is odd, so that two buffers which take turns are both reviewed.
const usesPerReview = 4095

// A Review notices when a buffer has long been much larger than it need be, so that a burst does not cost memory for good.
type Review struct{ uses, most int }

// Keeps takes a buffer after each use, and reports whether it is worth keeping for the next.
func (r *Review) Keeps(used []byte) bool {
	if r.uses, r.most = r.uses+1, max(r.most, len(used)); r.uses < usesPerReview {
		return true
	}
	most := r.most
	*r = Review{}
	return cap(used) <= 3*most
}
