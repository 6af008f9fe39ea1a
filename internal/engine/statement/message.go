package statement

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
)

type kind uint8

const (
	// offer tells a keeper the id of the author's statement about peer. One that lacks it answers with want, which has
	// a ticket, and the author then sends deposit, with the id, the ticket and the statement.
	offer kind = iota + 1
	want
	deposit
	// withdraw has a keeper drop the author's statement about peer. The answer is withdrawn, with the same id.
	withdraw
	withdrawn
	// ask is for the statements that the sender and peer have made about each other. The answer is tell, with the same id.
	// It also names runs of other nodes, and tell repeats those that the keeper heeds too.
	ask
	tell
)

// message is about the link between a peer and whichever of sender and receiver is not the keeper.
type message struct {
	kind kind
	peer cluster.NodeID
	// disk is 0 unless the message tells the peer's disks apart. In ask and tell it is the disk that the statement
	// must hold for. In the others it is the one disk that the author listens to, and that its statement leaves out.
	disk       diskTag
	id, ticket uint64
	// own is by the node that talks with the keeper, and peers by its peer.
	own, peers positions
	runs       []Run
}

// diskTag is as much of a disk's id as fits beside a node's in one number. A program that knows no tags reads only the
// node. It then drops a whole statement, asks for a whole one and tells of whole ones, and each of those is safe.
type diskTag uint64

const nodeBits = 16

func tagOf(disk cluster.DiskID) diskTag {
	if disk == 0 {
		return 0
	}
	return diskTag(max(disk<<nodeBits>>nodeBits, 1))
}

func (m *message) append(buf []byte) []byte {
	buf = codec.AppendUint(append(buf, byte(m.kind)), uint64(m.disk)<<nodeBits|uint64(m.peer))
	buf = codec.AppendFixed(buf, m.id)
	switch m.kind {
	case want:
		return codec.AppendFixed(buf, m.ticket)
	case deposit:
		return m.own.append(codec.AppendFixed(buf, m.ticket))
	case ask:
		return appendRuns(buf, m.runs)
	case tell:
		return appendRuns(m.peers.append(m.own.append(buf)), m.runs)
	}
	return buf
}

func appendRuns(buf []byte, runs []Run) []byte {
	buf = codec.AppendUint(buf, len(runs))
	for _, run := range runs {
		buf = codec.AppendFixed(codec.AppendUint(buf, run.Node), run.Nonce)
	}
	return buf
}

func readRuns(r *codec.Reader) (runs []Run) {
	for range r.Count() {
		runs = append(runs, Run{Node: cluster.NodeID(r.Uint()), Nonce: r.Fixed()})
	}
	return runs
}

func readMessage(r *codec.Reader) message {
	what, peer := kind(r.Uint()), r.Uint()
	m := message{kind: what, peer: cluster.NodeID(peer), disk: diskTag(peer >> nodeBits), id: r.Fixed()}
	switch m.kind {
	case offer, withdraw, withdrawn:
	case ask:
		m.runs = readRuns(r)
	case want:
		m.ticket = r.Fixed()
	case deposit:
		m.ticket, m.own = r.Fixed(), readPositions(r)
	case tell:
		m.own, m.peers, m.runs = readPositions(r), readPositions(r), readRuns(r)
	default:
		r.Fail()
	}
	return m
}
