package session

import (
	"cmp"
	"slices"
)

// Closed reports whether Close has been called.
func (s *Session) Closed() bool { return s.closed }

// Addrs returns the cluster's id, or "" if that is not known yet, and the addresses at which its nodes may be. Config.Addrs come first.
func (s *Session) Addrs() (cluster string, addrs []string) {
	for _, n := range s.cluster.nodes {
		addrs = append(addrs, n.addr)
	}
	return s.cluster.id, addrs
}

// Home returns the place among Addrs of one that the session is connected to, or -1.
func (s *Session) Home() int {
	if len(s.links.open) == 0 {
		return -1
	}
	return slices.Index(s.cluster.nodes, cmp.Or(s.links.home, s.links.open[0]).node)
}
