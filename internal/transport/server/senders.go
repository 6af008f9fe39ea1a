package server

import "github.com/parcelwise/waybill/internal/model/call"

// NameSenders fills in the tokens' names of the given senders, as far as they are still connected.
func (s *Server) NameSenders(names map[call.Sender]string) {
	if len(names) == 0 {
		return
	}
	s.accounts.mu.Lock()
	defer s.accounts.mu.Unlock()
	for name, a := range s.accounts.byName {
		if _, wanted := names[a.sender]; wanted {
			names[a.sender] = name
		}
	}
}
