package peer

import (
	"context"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/byname"
)

// misled starts two nodes. The first has reached the second by a name, which has since come to lead to 127.0.0.9.
func misled(t *testing.T) (a, b *node, address string) {
	return misledAfter(t, func(a, b *node) { connect(t, a, b) })
}

func misledAfter(t *testing.T, first func(a, b *node)) (a, b *node, address string) {
	var w network
	var leadsTo atomic.Value
	leadsTo.Store("127.0.0.1")
	a = w.start(t, 1, func(n *node) {
		n.names = byname.New(func(context.Context, string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr(leadsTo.Load().(string))}, nil
		})
	})
	b = w.start(t, 2)
	address = strings.Replace(b.server.Listener.Addr().String(), "127.0.0.1", "b.wb.test", 1)
	w.addresses.Store(b.config.Self, address)
	first(a, b)
	// Otherwise the second could mend a broken link before the first has dialed.
	w.addresses.Store(a.config.Self, strings.Replace(a.server.Listener.Addr().String(), "127.0.0.1", "127.0.0.9", 1))

	leadsTo.Store("127.0.0.9")
	eventually(t, func() bool {
		conn, err := a.connect(t.Context(), address, patience)
		if err == nil {
			abort(conn)
		}
		return a.names.Strayed("b.wb.test", netip.MustParseAddr("127.0.0.1"))
	})
	return a, b, address
}

func TestANodeWhoseNameIsWrongIsFoundWhereItWas(t *testing.T) {
	a, b, _ := misled(t)
	before := a.Stats().Connects
	a.HangUp(2)
	eventually(t, func() bool { return a.Stats().Connects > before })
	connect(t, a, b)
}

func TestANodeThatWasNeverDialedIsFoundWhereItsNameFirstLed(t *testing.T) {
	locate := func(a, _ *node) { a.Locate(t.Context(), 2) }
	a, b, _ := misledAfter(t, locate)
	locate(a, b)
	connect(t, a, b)
}

func TestANodeWhoseNameIsWrongIsStillFoundGone(t *testing.T) {
	a, b, _ := misled(t)
	b.stop()
	require.EqualValues(t, 2, await(t, a.gone))
}

func TestANodeThatHasMovedIsNotSoughtWhereItWas(t *testing.T) {
	a, _, address := misled(t)
	sought := func(address string) bool {
		_, missed := a.haunts.missed(2, address, a.names)
		return missed
	}
	require.False(t, sought("b.wb.test:1"), "the map has moved it")
	a.haunts.calledBy(2, netip.MustParseAddr("127.0.0.1"))
	require.True(t, sought(address))
	a.haunts.calledBy(2, netip.MustParseAddr("127.0.0.9"))
	require.False(t, sought(address), "it has moved with its name")
}
