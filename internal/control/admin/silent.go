package admin

import (
	"sync"
	"time"
)

// A machine without power costs a call its whole time-out. An operation makes many calls, and may be about that very machine.

const (
	// A failure that comes sooner than longSilence costs too little to be remembered.
	longSilence = time.Second
	// silenceMemory is limited, as the nodes that do answer may be cut off from the rest.
	silenceMemory = 5 * time.Minute
)

// silences has the time at which each address last kept a call waiting in vain.
type silences struct{ at sync.Map }

// silent is shared by all clients, as commands copy theirs for some steps.
var silent silences

// note takes the result of a call.
func (s *silences) note(addr string, began time.Time, err error) {
	if err != nil && statusOf(err) == 0 && time.Since(began) >= longSilence {
		s.at.Store(addr, time.Now())
	} else {
		s.at.Delete(addr)
	}
}

// last returns the indexes of some addresses, with those that were lately silent at the end.
func (s *silences) last(addrs []string) []int {
	var first, last []int
	for i, addr := range addrs {
		if at, ok := s.at.Load(addr); ok && time.Since(at.(time.Time)) < silenceMemory {
			last = append(last, i)
		} else {
			first = append(first, i)
		}
	}
	return append(first, last...)
}
