package session

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"
)

// ErrEarlierNotSent ends a write so that it does not overtake one which its caller may issue again.
var ErrEarlierNotSent = errors.New("an earlier write to this key was not sent")

// unsent lists the writes that could not be sent at once, in issue order, under the key of each record that they change.
type unsent map[string][]*Call

func byIssue(a, b *Call) int { return cmp.Compare(a.position.call, b.position.call) }

func (u unsent) add(w *Call) {
	for key := range w.keys() {
		u[key] = append(u[key], w)
	}
	w.unsent = true
}

// around returns the writes to one of w's keys that are ahead of it, and those that are behind it.
func (u unsent) around(w *Call, key string) (ahead, behind []*Call) {
	i, _ := slices.BinarySearchFunc(u[key], w, byIssue)
	return u[key][:i], u[key][i+1:]
}

func (u unsent) remove(w *Call) {
	if !w.unsent {
		return
	}
	w.unsent = false
	for key := range w.keys() {
		switch ahead, behind := u.around(w, key); {
		case len(ahead)+len(behind) == 0:
			delete(u, key)
		case len(ahead) == 0:
			u[key][0], u[key] = nil, behind
		default:
			u[key] = slices.Delete(u[key], len(ahead), len(ahead)+1)
		}
	}
}

// FirstUnsent returns a write that has not been sent, is Chained and fits, that w would end with, and that
// has no other such write to its records ahead of it. If there is none, it returns w.
func (s *Session) FirstUnsent(w *Call, fits func(*Call) bool) *Call {
	if !w.unsent {
		return w
	}
	for key := range w.keys() {
		ahead, _ := s.unsent.around(w, key)
		for _, p := range ahead {
			if p.Chained && p.unstamped() && fits(p) {
				return s.FirstUnsent(p, fits)
			}
		}
	}
	return w
}

// dropChain ends the later writes that share a record with w, or with another that it ends. It begins with the newest.
func (s *Session) dropChain(w *Call) {
	if !w.Chained || !w.unsent {
		return
	}
	chain := map[*Call]bool{}
	for open := []*Call{w}; len(open) > 0; open = open[1:] {
		for key := range open[0].keys() {
			if _, behind := s.unsent.around(open[0], key); len(behind) > 0 && !chain[behind[0]] {
				chain[behind[0]], open = true, append(open, behind[0])
			}
		}
	}
	for _, later := range slices.Backward(slices.SortedFunc(maps.Keys(chain), byIssue)) {
		s.giveUp(later, nil, ErrEarlierNotSent)
	}
}

// stamp gives w its id, and reports whether it may be sent at once.
func (s *Session) stamp(w *Call) bool {
	w.Write.Client, w.Write.Seq, w.Write.Lineage = s.stamper.identity, s.stamper.next(s.now), s.stamper.lineage
	if w.Save != nil {
		w.saving = true
		w.Save()
	}
	return !w.saving
}

// Saved follows w.Save. If that has failed, w ends, and has no id after all. But if w was given up meanwhile, its caller
// has the id and may retry it. So it keeps its place, as a cancel: no copy of what was not saved may leave.
func (s *Session) Saved(now time.Duration, w *Call, err error) {
	s.begin(now)
	w.saving = false
	s.wakeTurns(w)
	switch {
	case w.state == unlisted:
	case err == nil:
		s.sendAt(w, s.now)
	case w.ended:
		s.sendAt(w, s.now)
		s.condense(w)
	default:
		s.dropChain(w)
		w.Write.Client, w.Write.Seq, w.Write.Lineage = "", 0, ""
		s.end(w, nil, err)
		s.forget(w, false)
	}
	s.run()
}
