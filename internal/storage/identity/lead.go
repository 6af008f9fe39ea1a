package identity

import "sync/atomic"

// Lead is how far a node got when it last led one shard. It lies beside Kept, as the disk learns
// of a commit only later. A forced recovery asks it which entries their own leader never answered for.
type Lead struct{ term, applied atomic.Uint64 }

// Note must come before anything that rests on the entry leaves the node. It makes no system call.
func (l *Lead) Note(term, applied uint64) {
	l.applied.Store(applied)
	if l.term.Load() != term {
		l.term.Store(term) // A process that ends before this has only overstated an earlier term.
	}
}

// Applied returns the last index that the node applied as the leader of a term, if it knows.
func (l *Lead) Applied(term uint64) (index uint64, known bool) {
	return l.applied.Load(), term != 0 && l.term.Load() == term
}

// Forget is for a disk that may have gone back, as its terms may then be used again.
func (l *Lead) Forget() { l.term.Store(0) }
