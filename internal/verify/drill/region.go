package drill

import (
	"errors"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

var (
	errNoRegions = errors.New("this needs --regions")
	errInRegions = errors.New("the firewall does not reach into regions")
)

// farRegion draws a region that the clients are not in, and returns it and its nodes.
func (s *strike) farRegion() (region int, nodes []*node) {
	region = (s.Regions.Home + 1 + s.random.IntN(rig.RegionCount-1)) % rig.RegionCount
	return region, s.nodesIn(region)
}

func (f *fleet) nodesIn(region int) []*node {
	return slices.DeleteFunc(f.members(), func(n *node) bool { return ip(n) != rig.RegionAddr(region) })
}

func (s *strike) regionCut() error {
	region, nodes := s.farRegion()
	s.begin(nodes...)
	s.regions.CutOff(region, true)
	return s.hold()
}

func (s *strike) regionDeath() error {
	region, nodes := s.farRegion()
	s.begin(nodes...)
	s.regions.CutOff(region, true)
	return errors.Join(together(nodes, killNode), s.hold())
}

// regionDetour lengthens both of a region's routes.
func (s *strike) regionDetour() error {
	region, nodes := s.farRegion()
	longer := slices.Clone(s.Regions.RoundTrips)
	for route := range longer {
		if opposite := rig.RegionCount - 1 - route; opposite != region {
			longer[route] += 60 * time.Millisecond
		}
	}
	s.begin(nodes...)
	return errors.Join(s.regions.Reroute(longer, s.Regions.Loss), s.hold())
}
