package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
)

// A copy of the cluster gives out the same terms and indexes as the original, and marks tell the two apart only on disks
// that have run in both. So each term has an id, which is a digest of its first entry of writes. That holds a time and the
// clients' ids. A summary lists the latest terms that it has applied, and what is applied is the same on all replicas of one history.

const (
	// keptTerms is how far a replica can look back. Each costs about 8 bytes in every summary.
	keptTerms = 32
	// toldTerms is how many go with a question or a word, of which all shards exchange some after a loss of power.
	toldTerms = 3
)

// pastTerm is a term whose first entry has been applied. Its id is 0 while it has no writes.
type pastTerm struct {
	number, first uint64
	id            uint32
}

// pastTerms are in order, and leave none out. They are never changed in place.
type pastTerms []pastTerm

func (t pastTerms) last(n int) pastTerms { return t[max(len(t)-n, 0):] }

func (t pastTerms) begin(number, first uint64) pastTerms {
	return append(slices.Clip(t.last(keptTerms-1)), pastTerm{number: number, first: first})
}

// unnamed is false for a term that began before format 6. Its replicas may each have applied another part of it by then.
func (t pastTerms) unnamed() bool { return len(t) > 0 && t[len(t)-1].id == 0 }

func (t pastTerms) name(writes []byte) pastTerms {
	t = slices.Clone(t)
	t[len(t)-1].id = max(uint32(xxhash.Sum64(writes)), 1)
	return t
}

func (t pastTerms) upTo(index uint64) pastTerms {
	for len(t) > 0 && t[len(t)-1].first > index {
		t = t[:len(t)-1]
	}
	return t
}

func (t pastTerms) append(buf []byte) []byte {
	buf = codec.AppendUint(buf, len(t))
	var before pastTerm
	for _, term := range t {
		buf, before = codec.AppendUints(buf, term.number-before.number, term.first-before.first, uint64(term.id)), term
	}
	return buf
}

func readTerms(r *codec.Reader) (t pastTerms) {
	var term pastTerm
	for range r.Count() {
		term = pastTerm{number: term.number + r.Uint(), first: term.first + r.Uint(), id: uint32(r.Uint())}
		t = append(t, term)
	}
	return t
}

// Past is some of what a replica has applied: its latest terms as of the index through.
type Past struct {
	generation, through uint64
	terms               pastTerms
}

// Past returns all that the summary remembers.
func (s *Summary) Past() Past { return Past{s.Replica.Generation(), s.Applied.Index, s.terms} }

// told returns what a replica that has applied up to an index needs of it.
func (p Past) told(index uint64) Past {
	return Past{p.generation, min(p.through, index), p.terms.upTo(index).last(toldTerms)}
}

// forksFrom reports whether two replicas have surely applied different entries. It can't tell once one
// has been through more than keptTerms since it was where the other is.
func (p Past) forksFrom(other Past) bool {
	index := min(p.through, other.through)
	ours, theirs := p.terms.upTo(index), other.terms.upTo(index)
	n := min(len(ours), len(theirs))
	if p.generation != other.generation || n == 0 {
		return false
	}
	ours, theirs = ours.last(n), theirs.last(n)
	a, b := ours[n-1], theirs[n-1]
	if a.id == 0 || b.id == 0 {
		a.id, b.id = 0, 0 // One of them may have yet to apply this term's first writes.
	}
	return a != b || !slices.Equal(ours[:n-1], theirs[:n-1])
}

func (p Past) append(buf []byte) []byte {
	return p.terms.append(codec.AppendUints(buf, p.generation, p.through))
}

func readPast(r *codec.Reader) Past { return Past{r.Uint(), r.Uint(), readTerms(r)} }

// ReadPast reads the body of a wire.HowFar or a wire.Removed, and reports whether it is whole.
func ReadPast(body []byte) (Past, bool) {
	r := codec.NewReader(body)
	p := readPast(&r)
	return p, r.Err() == nil
}
