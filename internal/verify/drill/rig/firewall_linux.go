package rig

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"
)

var errNotIsolated = errors.New("this needs namespaces of the drill's own")

// Firewall drops packets as they arrive, so that a sender learns nothing.
type Firewall struct {
	conn  *nftables.Conn
	chain *nftables.Chain
}

// NewFirewall also brings up loopback, which a new namespace lacks.
func NewFirewall() (*Firewall, error) {
	if !Isolated() {
		return nil, errNotIsolated
	}
	if err := raiseLoopback(); err != nil {
		return nil, fmt.Errorf("bringing up loopback: %w", err)
	}
	conn, err := nftables.New()
	if err != nil {
		return nil, err
	}
	chain := conn.AddChain(&nftables.Chain{
		Table: conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "drill"}),
		Name:  "cuts", Type: nftables.ChainTypeFilter,
		Hooknum: nftables.ChainHookInput, Priority: nftables.ChainPriorityFilter,
	})
	if err := conn.Flush(); err != nil {
		return nil, fmt.Errorf("nftables: %w", err)
	}
	return &Firewall{conn, chain}, nil
}

// Drop adds flows to those that are dropped.
func (f *Firewall) Drop(flows ...Flow) error {
	for _, flow := range flows {
		f.add(matchFlow(flow), &expr.Verdict{Kind: expr.VerdictDrop})
	}
	return f.conn.Flush()
}

// Reject answers the flows' packets with resets, as a machine does on which
// nothing listens. It drops all else that would come back, so that only the
// senders can tell.
func (f *Firewall) Reject(flows ...Flow) error {
	const flagsOffset, resetFlag = 13, 0x04
	for _, flow := range flows {
		back := Flow{From: flow.To, To: flow.From}
		resets := append(matchFlow(back),
			&expr.Payload{DestRegister: 1, Base: expr.PayloadBaseTransportHeader, Offset: flagsOffset, Len: 1},
			&expr.Bitwise{SourceRegister: 1, DestRegister: 1, Len: 1, Mask: []byte{resetFlag}, Xor: []byte{0}},
			&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: []byte{resetFlag}})
		f.add(matchFlow(flow), &expr.Reject{Type: unix.NFT_REJECT_TCP_RST})
		f.add(resets, &expr.Verdict{Kind: expr.VerdictAccept})
		f.add(matchFlow(back), &expr.Verdict{Kind: expr.VerdictDrop})
	}
	return f.conn.Flush()
}

func (f *Firewall) add(matches []expr.Any, action expr.Any) {
	f.conn.AddRule(&nftables.Rule{Table: f.chain.Table, Chain: f.chain, Exprs: append(matches, action)})
}

// Heal lets everything through again.
func (f *Firewall) Heal() error {
	f.conn.FlushChain(f.chain)
	return f.conn.Flush()
}

func matchFlow(flow Flow) (rule []expr.Any) {
	const sourceOffset, destinationOffset, portOffset = 12, 16, 2
	if flow.From.IsValid() {
		rule = match(rule, expr.PayloadBaseNetworkHeader, sourceOffset, flow.From.AsSlice())
	}
	if flow.To.IsValid() {
		rule = match(rule, expr.PayloadBaseNetworkHeader, destinationOffset, flow.To.AsSlice())
	}
	if flow.ToPort != 0 {
		rule = match(rule, expr.PayloadBaseTransportHeader, portOffset, binary.BigEndian.AppendUint16(nil, flow.ToPort))
	}
	return rule
}

func match(rule []expr.Any, header expr.PayloadBase, offset uint32, want []byte) []expr.Any {
	return append(rule,
		&expr.Payload{DestRegister: 1, Base: header, Offset: offset, Len: uint32(len(want))},
		&expr.Cmp{Op: expr.CmpOpEq, Register: 1, Data: want})
}

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP | unix.IFF_LOOPBACK)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}
