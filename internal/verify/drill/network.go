package drill

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

// A node's other ports, counted from its client port.
const (
	peerPort        = 1
	catalogPort     = 2
	catalogPeerPort = 3
)

func ip(n *node) netip.Addr { return netip.MustParseAddrPort(n.Listen).Addr() }

func port(n *node, offset uint16) uint16 { return netip.MustParseAddrPort(n.Listen).Port() + offset }

// outOf returns the flows from nodes to all other nodes.
func (s *strike) outOf(nodes ...*node) []rig.Flow { return between(nodes, s.others(nodes...)) }

// into also closes the nodes' catalog ports, since the catalog's connections do
// not show by their address which node made them.
func (s *strike) into(nodes ...*node) []rig.Flow {
	flows := between(s.others(nodes...), nodes)
	for _, n := range nodes {
		flows = append(flows, catalogOf(n)...)
	}
	return flows
}

func (s *strike) around(nodes ...*node) []rig.Flow {
	return slices.Concat(s.outOf(nodes...), s.into(nodes...))
}

func between(senders, receivers []*node) (flows []rig.Flow) {
	for _, from := range senders {
		for _, to := range receivers {
			flows = append(flows, rig.Flow{From: ip(from), To: ip(to)})
		}
	}
	return flows
}

func catalogOf(n *node) []rig.Flow {
	return []rig.Flow{{To: ip(n), ToPort: port(n, catalogPort)}, {To: ip(n), ToPort: port(n, catalogPeerPort)}}
}

func (s *strike) drop(flows []rig.Flow, victims ...*node) error {
	s.begin(victims...)
	return errors.Join(s.firewall.Drop(flows...), s.hold())
}

func (s *strike) cut() error {
	n := s.victim()
	return s.drop(s.around(n), n)
}

func (s *strike) cutOut() error {
	n := s.victim()
	return s.drop(s.outOf(n), n)
}

func (s *strike) cutIn() error {
	n := s.victim()
	return s.drop(s.into(n), n)
}

// cutDial is the one-way cut that TCP survives: the victim is left with the links that others
// dial. Dropping all packets one way also drops acknowledgements, and so soon stops both directions.
func (s *strike) cutDial() error {
	n := s.victim()
	var flows []rig.Flow
	for _, other := range s.others(n) {
		flows = append(flows, rig.Flow{From: ip(n), To: ip(other), ToPort: port(other, peerPort)})
	}
	return s.drop(flows, n)
}

func (s *strike) cutPair() error {
	a := s.victim()
	b := s.anyOf(s.others(a))
	return s.drop([]rig.Flow{{From: ip(a), To: ip(b)}, {From: ip(b), To: ip(a)}}, a, b)
}

func (s *strike) cutRound() error {
	s.fault.Outage = true // A node that was just cut off is not yet part of a majority.
	s.begin(s.members()...)
	for range 8 {
		n := s.anyOf(s.members())
		flows := [][]rig.Flow{s.around(n), s.outOf(n), s.into(n)}[s.random.IntN(3)]
		err := errors.Join(s.firewall.Heal(), s.firewall.Drop(flows...), sleep.For(s.ctx, s.between(500*time.Millisecond, 1800*time.Millisecond)))
		if err != nil {
			return err
		}
	}
	return nil
}

// silentDeath is a machine that vanishes: no reset tells anyone that the process is gone.
func (s *strike) silentDeath() error { return s.killSilently(s.victim()) }

func (s *strike) killSilently(nodes ...*node) error {
	var flows []rig.Flow
	for _, n := range nodes {
		flows = append(flows, rig.Flow{From: ip(n)}, rig.Flow{To: ip(n)})
	}
	s.begin(nodes...)
	return errors.Join(s.firewall.Drop(flows...), together(nodes, killNode), s.hold())
}

func (s *strike) catalogDown() error {
	// Long enough for the catalog's members to lose their leader and know it.
	const settle = 6 * time.Second
	n := s.victim()
	var flows []rig.Flow
	for _, member := range s.members() {
		flows = append(flows, catalogOf(member)...)
	}
	s.begin(n)
	if err := errors.Join(s.firewall.Drop(flows...), sleep.For(s.ctx, settle)); err != nil {
		return err
	}
	s.turn = time.Now()
	n.Kill()
	s.note("killed %v in", settle)
	return s.hold()
}
