package drill

import (
	"errors"
	"slices"

	"github.com/parcelwise/waybill/internal/drill/rig"
)

// zone draws a zone, and returns its nodes and all the others.
func (s *strike) zone() (inside, outside []*node) {
	name := s.victim().Zone
	for _, n := range s.members() {
		if n.Zone == name {
			inside = append(inside, n)
		} else {
			outside = append(outside, n)
		}
	}
	return inside, outside
}

func (s *strike) zoneKill() error {
	inside, _ := s.zone()
	s.begin(inside...)
	return errors.Join(together(inside, killNode), s.hold())
}

func (s *strike) zoneDeath() error {
	inside, _ := s.zone()
	var flows []rig.Flow
	for _, n := range inside {
		flows = append(flows, rig.Flow{From: ip(n)}, rig.Flow{To: ip(n)})
	}
	s.begin(inside...)
	return errors.Join(s.firewall.Drop(flows...), together(inside, killNode), s.hold())
}

// zoneCut leaves the zone's nodes in touch with each other and with clients, so none of them is plainly alone.
func (s *strike) zoneCut() error {
	inside, outside := s.zone()
	var flows []rig.Flow
	for _, n := range inside {
		flows = slices.Concat(flows, catalogOf(n))
		for _, other := range outside {
			flows = append(flows, rig.Flow{From: ip(n), To: ip(other)}, rig.Flow{From: ip(other), To: ip(n)})
		}
	}
	return s.drop(flows, inside...)
}
