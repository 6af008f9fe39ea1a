package identity

import "sync/atomic"

// Lead is how far a node got when it last led one shard. It lies beside Kept, as the disk learns
// of a commit only later. A forced recovery asks it which entries are not in doubt.
type Lead struct{ term, applied atomic.Uint64 }

// Note must come before anything that rests on the entry leaves the node. It makes no system call.
func (l *Lead) Note(term, applied uint64) {
	if l.term.Load() == term {
		l.applied.Store(applied)
		return
	}
	l.Forget() // The process may end at any step, and must not leave one term with another's index.
	l.applied.Store(applied)
	l.term.Store(term)
}

// Last returns what was last noted, or zeros.
func (l *Lead) Last() (term, applied uint64) {
	if term = l.term.Load(); term == 0 {
		return 0, 0
	}
	return term, l.applied.Load()
}

// Forget is for a disk that may have gone back, as its terms may then be used again.
func (l *Lead) Forget() { l.term.Store(0) }
