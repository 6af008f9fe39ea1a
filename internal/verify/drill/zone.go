package drill

import (
	"errors"
	"slices"
)

// zone draws a zone, and returns its nodes.
func (s *strike) zone() []*node {
	name := s.victim().Zone
	return slices.DeleteFunc(s.members(), func(n *node) bool { return n.Zone != name })
}

func (s *strike) zoneKill() error {
	zone := s.zone()
	s.begin(zone...)
	return errors.Join(together(zone, killNode), s.hold())
}

func (s *strike) zoneDeath() error { return s.killSilently(s.zone()...) }

// zoneCut leaves the zone's nodes in touch with each other and with clients, so none of them is plainly alone.
func (s *strike) zoneCut() error {
	zone := s.zone()
	return s.drop(s.around(zone...), zone...)
}
