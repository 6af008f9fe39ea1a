package peer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

// overLossyRoute returns two nodes with a route of 25 ms between them, which loses a packet in 100.
func overLossyRoute(t *testing.T) (a, b *node, regions *rig.Regions) {
	routes := rig.StockRoutes()
	routes.Loss = 0.01
	return overRoute(t, routes, func(*node) {})
}

func overRoute(t testing.TB, routes rig.Routes, optionOfB func(*node)) (a, b *node, regions *rig.Regions) {
	routes.RoundTrips = []time.Duration{25 * time.Millisecond, 0, 0}
	regions, err := rig.NewRegions(routes)
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	require.NoError(t, err)
	t.Cleanup(regions.Close)
	in := func(region int) func(*node) {
		return func(n *node) {
			n.server.Listener.Close()
			n.spareFor = time.Second
			require.NoError(t, regions.In(region, func() {
				n.server.Listener, err = net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(rig.RegionAddr(region), 0)))
			}))
			require.NoError(t, err)
		}
	}
	var w network
	a, b = w.start(t, 1, in(0)), w.start(t, 2, in(1), optionOfB)
	connect(t, a, b)
	return a, b, regions
}

func numbered(i int) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, uint64(i)), 1+i*7919%5000)
}

// carry sends packets of 20 kB on average, and checks that they arrive whole and in order.
func carry(t *testing.T, a, b *node, count int) {
	for i := range count {
		a.Send(2, numbered(i))
	}
	for i := range count {
		require.Equal(t, numbered(i), await(t, b.packets))
	}
}

func TestALossyLinkTakesTheConnectionsThatItNeeds(t *testing.T) {
	a, b, _ := overLossyRoute(t)
	// One connection carries about 0.7 MB a second there, and would need half a minute.
	for range 4 {
		carry(t, a, b, 250)
	}
	require.Greater(t, a.Stats().Strands, uint64(8))
	require.EqualValues(t, 1, a.Stats().Connects, "the link never broke")

	busy := openFiles(t)
	eventually(t, func() bool {
		carry(t, a, b, 1)
		return openFiles(t) <= busy-16
	})
	carry(t, a, b, 50)
	require.EqualValues(t, 1, a.Stats().Connects, "closing strands breaks no link")
}

func TestALossyLinkIsBraidedAfterItsRouteHasGrown(t *testing.T) {
	a, b, regions := overLossyRoute(t)
	longer := []time.Duration{80 * time.Millisecond, 0, 0}
	require.NoError(t, regions.Reroute(longer, 0))
	for range 20 { // The kernel learns the new round trip, and keeps the old as the least.
		a.Send(2, []byte("small"))
		await(t, b.packets)
	}
	require.NoError(t, regions.Reroute(longer, 0.01))
	// One connection would need over 15 s for all this.
	for i := 0; i < 4 && a.Stats().Strands == 0; i++ {
		carry(t, a, b, 50)
	}
	require.NotZero(t, a.Stats().Strands)
}

func openFiles(t *testing.T) int {
	files, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	return len(files)
}

func TestABraidedLinkTellsOfSilenceAndOfDeath(t *testing.T) {
	a, b, regions := overLossyRoute(t)
	braid := func() {
		for had := a.Stats().Strands; a.Stats().Strands == had; {
			carry(t, a, b, 50)
		}
	}
	braid()
	regions.CutOff(1, true)
	eventually(t, func() bool {
		a.Send(2, []byte("lost"))
		return a.silences.Load() > 0
	})
	require.Empty(t, a.gone)
	regions.CutOff(1, false)
	drain(t, a, b)
	braid()
	b.stop()
	require.EqualValues(t, 2, await(t, a.gone))
}

// drain returns once a link that was cut carries packets again, and all that were sent on it have come or been dropped.
// A dial that takes long drops what was queued, so each drop is followed by a new last packet.
func drain(t *testing.T, a, b *node) {
	var last string
	for end := time.Now().Add(patience); ; {
		if mark := fmt.Sprint("after drop ", a.Stats().DroppedUnreachable); mark != last {
			last = mark
			a.Send(2, []byte(last))
		}
		select {
		case packet := <-b.packets:
			if string(packet) == last {
				return
			}
		case <-time.After(10 * time.Millisecond):
			require.True(t, time.Now().Before(end), "nothing came: %+v", a.Stats())
		}
	}
}

func TestANearLinkIsNeverBraided(t *testing.T) {
	a, b, regions := overLossyRoute(t)
	require.NoError(t, regions.Reroute(make([]time.Duration, 3), 0))
	for range 100 { // The kernel must see one quick round trip, on a machine that may be busy.
		carry(t, a, b, 1)
	}
	require.NoError(t, regions.Reroute(make([]time.Duration, 3), 0.01))
	for whole := 0; whole < 2; {
		if carryUnlessBroken(t, a, b, 250) {
			whole++
		}
		require.Zero(t, a.Stats().Strands)
		require.Less(t, a.Stats().Connects, uint64(5))
	}
}

// carryUnlessBroken is carry for a near link. A segment that is lost twice leaves that silent for long enough
// to be given up, with its packets. It then reports false, once the link has been made anew and is empty.
func carryUnlessBroken(t *testing.T, a, b *node, count int) (whole bool) {
	// Either end may dial.
	dials := func() uint64 { return a.Stats().Connects + b.Stats().Connects }
	before := dials()
	for i := range count {
		a.Send(2, numbered(i))
	}
	for next, end := 0, time.Now().Add(patience); next < count; {
		select {
		case packet := <-b.packets:
			if broken := dials() > before; broken && len(packet) == 0 {
				return false
			} else if !broken && len(packet) > 0 {
				require.Equal(t, numbered(next), packet)
				next++
			}
		case <-time.After(time.Second):
			require.True(t, time.Now().Before(end), "only %d came: %+v", next, a.Stats())
			a.Send(2, nil) // A link is dialled only for a packet.
		}
	}
	return true
}

func TestABacklogOnALinkThatLosesMuchIsBraided(t *testing.T) {
	a, b, regions := overRoute(t, rig.StockRoutes(), func(b *node) {
		b.config.Address = func(cluster.NodeID) (string, bool) { return "", false } // Its dials would not take the route.
	})
	require.NoError(t, regions.Reroute([]time.Duration{25 * time.Millisecond, 0, 0}, 0.08))
	// One connection would need two minutes for this. Such a link breaks now and then, and drops its packets.
	const backlog = 1000
	sent, had := a.Stats().PacketsSent+a.Stats().DroppedUnreachable, uint64(0)
	// A few strands may be added before the loss shows.
	for end := time.Now().Add(time.Minute); a.Stats().Strands < had+12; {
		stats := a.Stats()
		require.True(t, time.Now().Before(end), "%+v", stats)
		if stats.PacketsSent+stats.DroppedUnreachable >= sent {
			sent, had = sent+backlog, stats.Strands
			for range backlog {
				a.Send(2, make([]byte, 20_000))
			}
		}
		select {
		case <-b.packets:
		case <-time.After(10 * time.Millisecond):
		}
	}
}
