package compact

import "github.com/parcelwise/waybill/internal/base/codec"

// A table of the store keeps its whole dictionary in one piece. For the shapes and then for the clients, that has
// the count of names, the length of each, and all their bytes.

// AppendForView appends the whole dictionary in a form that View need not copy.
func (d *Dictionary) AppendForView(buf []byte) []byte {
	for _, t := range [...]*table{&d.shapes, &d.clients} {
		buf = codec.AppendUint(buf, len(t.ends))
		for i := range t.ends {
			buf = codec.AppendUint(buf, len(t.name(i+1)))
		}
		buf = append(buf, t.bytes...)
	}
	return buf
}

// View takes a whole dictionary from r. The names stay in the buffer of r.
func View(r *codec.Reader) (d Dictionary) {
	for _, t := range [...]*table{&d.shapes, &d.clients} {
		t.ends = make([]uint16, r.Count())
		size := uint64(0)
		for i := range t.ends {
			if size += min(r.Uint(), maxTableBytes+1); size > maxTableBytes {
				r.Fail()
			}
			t.ends[i] = uint16(size)
		}
		t.bytes = r.Take(int(size))
	}
	if r.Err() != nil {
		return Dictionary{}
	}
	return d
}

// A Subset codes some of a dictionary's items anew, with the numbers that they had. It notes which names they use.
type Subset struct{ shapes, clients usedNames }

type usedNames struct {
	all     *table
	numbers map[string]int
	used    []bool
}

// NewSubset returns one that has used no name yet.
func NewSubset(d *Dictionary) *Subset {
	return &Subset{newUsedNames(&d.shapes), newUsedNames(&d.clients)}
}

func newUsedNames(all *table) usedNames {
	u := usedNames{all, make(map[string]int, len(all.ends)), make([]bool, 1+len(all.ends))}
	for number := 1; number <= len(all.ends); number++ {
		u.numbers[string(all.name(number))] = number
	}
	return u
}

func (u *usedNames) appendName(buf, name []byte) []byte {
	number := u.numbers[string(name)]
	u.used[number] = true
	return appendName(buf, number, name)
}

// AppendClient implements Names.
func (s *Subset) AppendClient(buf, client []byte) []byte { return s.clients.appendName(buf, client) }

// AppendField implements Names.
func (s *Subset) AppendField(buf, field []byte) []byte { return s.shapes.appendName(buf, field) }

// Dictionary returns one with the same numbers, in which each name that was not used is empty.
func (s *Subset) Dictionary() *Dictionary { return &Dictionary{s.shapes.table(), s.clients.table()} }

func (u *usedNames) table() (t table) {
	for number := 1; number < len(u.used); number++ {
		if u.used[number] {
			t.add(u.all.name(number))
		} else {
			t.add(nil)
		}
	}
	return t
}
