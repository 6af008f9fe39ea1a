package identity

// Kept is what a machine remembers of a disk while it stays up. It is never rolled back along with the disk.
type Kept struct {
	// Mark is written before anything that rests on it leaves the node.
	Mark Mark
	// Next is the nonce of a run that has done nothing yet but, perhaps, put itself on the disk.
	Next uint64
}

// Against returns the mark that a disk must live up to.
func (k Kept) Against(id *Identity) Mark {
	if n := len(id.Runs); n > 0 && k.Next != 0 && id.Runs[n-1].Nonce == k.Next {
		return id.Mark(id.Runs[n-1].Start)
	}
	return k.Mark
}

// Weigh compares the disk, before Begin, with the mark that its machine has kept. It can only add to
// a doubt. A disk that falls short keeps its data, as all nodes may have been put back on purpose: an operator must then say so.
func (id *Identity) Weigh(kept Mark, logEnd uint64) {
	switch {
	case kept.Disk != id.Disk:
		id.Unproven = true
	case len(id.Runs) == 0 || id.Fails(kept):
		id.InDoubt, id.Cut = true, true
	case !kept.SameBoot(id.Mark(0)):
		id.Unproven = true // It has run elsewhere since.
	case kept.Position > logEnd:
		id.InDoubt, id.Cut = true, true
	}
	id.SetSpared(id.Spared) // A volume that lives up to the mark was only migrated.
}
