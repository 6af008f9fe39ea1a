package shard

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/engine/raftlog"
)

// A copy of the cluster gives out the same terms and indexes as the original, and marks tell the two apart only on disks
// that have run in both. So each term has an id, which is a digest of its first entry of writes. That holds a time and the
// clients' ids. A summary lists the latest terms that it has applied, and what is applied is the same on all replicas of one history.

const (
	// keptTerms is how far a replica can look back without its store (archive.go). Each costs about 8 bytes in every summary.
	keptTerms = 32
	// toldTerms is how many go with a question or a word, of which all shards exchange some after a loss of power.
	toldTerms = 3
)

// pastTerm is a term whose first entry is at hand. Its id is 0 while it has no writes.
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

// Past is some of a replica's log: its latest terms as of the index through. What follows the index applied may never commit.
type Past struct {
	generation, applied, through uint64
	terms                        pastTerms
}

// Past returns all that the summary remembers.
func (s *Summary) Past() Past {
	return Past{s.Replica.Generation(), s.Applied.Index, s.Applied.Index, s.terms}
}

// pastWith adds the entries that are not applied. After a restart, those may be all that the replica has acknowledged in a copy.
func (s *Summary) pastWith(tail []raftlog.Entry) Past {
	p, term := s.Past(), s.Applied.Term
	for _, e := range tail {
		if e.Term != term {
			p.terms = p.terms.begin(e.Term, e.Index)
		}
		if term, p.through = e.Term, e.Index; hasWrites(e) && p.terms.unnamed() {
			p.terms = p.terms.name(e.Data)
		}
	}
	return p
}

// end returns the last index of a term, or 0 if that is not listed.
func (p Past) end(number uint64) uint64 {
	switch i := slices.IndexFunc(p.terms, func(t pastTerm) bool { return t.number == number }); {
	case i < 0:
		return 0
	case i+1 < len(p.terms):
		return p.terms[i+1].first - 1
	}
	return p.through
}

// told returns what another replica needs of it.
func (p Past) told(to Past) Past {
	for _, t := range slices.Backward(p.terms) {
		if t.first <= to.through || to.end(t.number) != 0 {
			break
		}
		p.terms, p.through = p.terms[:len(p.terms)-1], t.first-1
	}
	p.applied = min(p.applied, p.through)
	unsure := len(p.terms) - len(p.terms.upTo(min(p.applied, to.applied)))
	p.terms = p.terms.last(toldTerms + unsure)
	return p
}

// shared returns how far two logs of one history are surely the same. A term has one leader,
// so that takes in all that both have of any term, whether or not it has committed.
func (p Past) shared(other Past) uint64 {
	index := min(p.applied, other.applied)
	for _, t := range p.terms {
		index = max(index, min(p.end(t.number), other.end(t.number)))
	}
	return index
}

// forksFrom reports whether two replicas' logs are surely of different histories. It can't tell once one
// has been through more than keptTerms since it was where the other is.
func (p Past) forksFrom(other Past) bool {
	if p.generation != other.generation {
		return false
	}
	index := p.shared(other)
	ours, theirs := p.terms.upTo(index), other.terms.upTo(index)
	n := min(len(ours), len(theirs))
	sameNumber := func(a, b pastTerm) bool { return a.number == b.number }
	return !slices.EqualFunc(ours.last(n), theirs.last(n), sameNumber) || p.contradicts(other) || other.contradicts(p)
}

// contradicts reports whether a term began or is named otherwise in another log that has no more of it. That may have yet to get its first writes.
func (p Past) contradicts(other Past) bool {
	for _, a := range p.terms {
		for _, b := range other.terms {
			if a.number == b.number && other.end(b.number) <= p.end(a.number) && (a.first != b.first || b.id != 0 && a.id != b.id) {
				return true
			}
		}
	}
	return false
}

// reaches reports whether the last term of another log is listed. If the two have not forked, all that the other has applied is then of this history.
func (p Past) reaches(other Past) bool {
	return len(other.terms) > 0 && p.end(other.terms[len(other.terms)-1].number) != 0
}

// outruns reports whether all the listed terms come after another log, so that nothing shows whether the two are of one history.
func (p Past) outruns(other Past) bool {
	return p.generation == other.generation && len(p.terms) == keptTerms && p.terms[0].first > p.shared(other)
}

// goesBackTo reports whether the listed terms include some of what another log has applied.
func (p Past) goesBackTo(other Past) bool {
	return p.generation == other.generation && len(other.terms) > 0 && len(p.terms.upTo(p.shared(other))) > 0
}

func (p Past) append(buf []byte) []byte {
	return p.terms.append(codec.AppendUints(buf, p.generation, p.applied, p.through))
}

func readPast(r *codec.Reader) Past { return Past{r.Uint(), r.Uint(), r.Uint(), readTerms(r)} }

// ReadPast reads the body of a wire.HowFar or a wire.Removed, and reports whether it is whole.
func ReadPast(body []byte) (Past, bool) {
	r := codec.NewReader(body)
	p := readPast(&r)
	return p, r.Err() == nil
}
