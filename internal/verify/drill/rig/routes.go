package rig

import (
	"errors"
	"fmt"
	"net/netip"
	"time"
)

// RegionCount is how many regions there are. They are numbered from 0.
const RegionCount = 3

// Routes describes the network between the regions.
type Routes struct {
	// RoundTrips are those between regions 0 and 1, 0 and 2, and 1 and 2.
	RoundTrips []time.Duration
	// Loss is the share of packets that are lost, each way.
	Loss float64
	// MTU is the size of the largest packet.
	MTU int
	// Congestion is TCP's congestion control, such as cubic or bbr.
	Congestion string
	// Home is the region of this process. Its load's clients are all there too, unless they are Spread over all regions.
	Home   int
	Spread bool
}

// StockRoutes are those of a stock Linux on the Internet, less the round trips and the loss.
func StockRoutes() Routes { return Routes{MTU: 1500, Congestion: "cubic"} }

// Check returns what is wrong with r.
func (r Routes) Check() error {
	switch {
	case len(r.RoundTrips) != RegionCount || min(r.RoundTrips[0], r.RoundTrips[1], r.RoundTrips[2]) < 0:
		return errors.New("three regions have three round trips, such as 12ms,20ms,25ms")
	case !(r.Loss >= 0 && r.Loss < 1):
		return errors.New("the loss is a share of the packets, such as 0.001")
	case r.MTU < 576 || r.MTU > 65535:
		return errors.New("the MTU must be from 576 to 65535")
	case r.Home < 0 || r.Home >= RegionCount:
		return fmt.Errorf("there is no region %d", r.Home)
	}
	return nil
}

func (r Routes) delay(from, to int) time.Duration { return r.RoundTrips[from+to-1] / 2 }

// RegionAddr returns the address of all that runs in a region.
func RegionAddr(region int) netip.Addr { return netip.AddrFrom4([4]byte{10, byte(region + 1), 0, 1}) }

// regionOf returns the region that an IP packet is for.
func regionOf(packet []byte) (region int, ok bool) {
	const headerSize, destination = 20, 16
	if len(packet) < headerSize || packet[0]>>4 != 4 {
		return 0, false
	}
	region = int(packet[destination+1]) - 1
	return region, region >= 0 && region < RegionCount
}
