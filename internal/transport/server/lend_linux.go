package server

import "time"

// A small machine has one poller, and the node's rounds may make its passes: they receive just before
// a round and send just after. That saves a write two waits for a pass, and the machine their wake-ups.
// The poller's own goroutine takes over whenever the rounds are late or long.

// lendTime is how long it waits for them. That is more than the longest pause between rounds.
const lendTime = 5 * time.Millisecond

// Receive submits the requests that have come, if the poller can be borrowed.
func (s *Server) Receive() {
	if p := s.pollers.borrow(); p != nil {
		defer p.passing.Unlock()
		if more := p.receive(); more {
			p.alarm.Reset(0)
		}
	}
}

// Send sends the replies that are ready, if the poller can be borrowed. It then expects Receive soon, and says so.
// Otherwise it has the pollers send them soon, if they are many.
func (s *Server) Send() (borrowed bool) {
	p := s.pollers.borrow()
	if p == nil {
		s.pollers.hasten()
		return false
	}
	defer p.passing.Unlock()
	p.send(time.Now())
	return true
}

// borrow returns the only poller, locked, if it is between two passes of a busy spell.
func (ps *pollers) borrow() *poller {
	p := ps.only.Load()
	if p == nil || p.server.hasStopped() || !p.passing.TryLock() {
		return nil
	}
	p.alarm.Reset(lendTime)
	return p
}

// worthAPass is how many replies are worth waking a poller for. A turn's come in one or two rounds.
const worthAPass = 32

// hasten ends the wait of each poller that has many replies.
func (ps *pollers) hasten() {
	for _, p := range ps.all {
		if p.replies.count() >= worthAPass {
			signal(p.answered)
		}
	}
}
