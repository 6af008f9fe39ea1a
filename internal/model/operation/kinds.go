package operation

// Kinds is a set of kinds, with a bit for each of Names.
type Kinds uint8

// Names are the kinds' names in the schema.
var Names = []string{"add", "append", "move", "expire", "trim", "set", "delete"}

var bits = [256]Kinds{Add: 1 << 0, Append: 1 << 1, Move: 1 << 2, Expire: 1 << 3, Trim: 1 << 4, Set: 1 << 5, Delete: 1 << 6}

// Add puts a kind into the set.
func (ks *Kinds) Add(kind Kind) { *ks |= bits[kind] }

// Names returns those of the set.
func (ks Kinds) Names() (names []string) {
	for i, name := range Names {
		if ks&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}
