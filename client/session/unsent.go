package session

import (
	"errors"
	"time"
)

// ErrEarlierNotSent ends a write so that it does not overtake one which its caller may issue again.
var ErrEarlierNotSent = errors.New("an earlier write to this key was not sent")

// unsent lists, by key and in issue order, the writes that could not be sent at once.
type unsent map[string]*callList

func (u unsent) add(w *Call) {
	list := u[w.Write.Key]
	if list == nil {
		list = &callList{hook: byKey}
		u[w.Write.Key] = list
	}
	list.push(w)
	w.unsent = list
}

func (u unsent) remove(w *Call) {
	if list := w.unsent; list != nil {
		list.remove(w)
		w.unsent = nil
		if list.size == 0 {
			delete(u, w.Write.Key)
		}
	}
}

// FirstUnsent returns the oldest write to w's key that has not been sent, is Chained and fits, if that is ahead of w. Otherwise it returns w.
func (w *Call) FirstUnsent(fits func(*Call) bool) *Call {
	if w.unsent != nil {
		for p := w.unsent.first; p != w; p = w.unsent.next(p) {
			if p.Chained && p.unstamped() && fits(p) {
				return p
			}
		}
	}
	return w
}

// dropChain ends the writes that are chained behind w, newest first.
func (s *Session) dropChain(w *Call) {
	for w.Chained && w.unsent != nil && w.unsent.last != w {
		s.giveUp(w.unsent.last, nil, ErrEarlierNotSent)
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

// Saved follows w.Save. If that has failed, w ends, and has no id after all.
func (s *Session) Saved(now time.Duration, w *Call, err error) {
	s.begin(now)
	w.saving = false
	switch {
	case w.state == unlisted:
	case err == nil:
		s.sendAt(w, s.now)
	default:
		s.dropChain(w)
		w.Write.Client, w.Write.Seq, w.Write.Lineage = "", 0, ""
		s.end(w, nil, err)
		s.forget(w, false)
	}
	s.run()
}
