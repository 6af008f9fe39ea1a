package route_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/liveness"
	"github.com/parcelwise/waybill/internal/engine/route"
	"github.com/parcelwise/waybill/internal/engine/wire"
	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/identity"
)

// replica follows whom it is told to, and keeps the calls that it gets as the owner.
type replica struct {
	leader route.Hint
	owns   bool
	calls  []*call.Call
}

func (r *replica) Owns() bool                       { return r.owns }
func (r *replica) Leader() (cluster.NodeID, uint64) { return r.leader.Node, r.leader.Term }

func (r *replica) Submit(c *call.Call) bool {
	if r.owns {
		r.calls = append(r.calls, c)
	}
	return r.owns
}

// rig is node 1's router for a shard that is placed on nodes 2, 3 and 1.
type rig struct {
	*route.Router
	*require.Assertions
	replica   replica
	env       route.Env
	outboxes  [1]wire.Outbox
	linksFull bool
}

func newRig(t *testing.T) *rig {
	r := &rig{Assertions: require.New(t)}
	id := identity.New()
	r.NoError(id.Begin(1, 0))
	r.env = route.Env{
		Self: 1, Now: &clock.Now{Mono: time.Minute}, Peers: liveness.New(1, id), Outbox: &r.outboxes[0],
		Map: &cluster.Map{Settings: cluster.Settings{Shards: 1}, Placements: []cluster.Placement{{Nodes: []cluster.NodeID{2, 3, 1}}}},
	}
	r.env.HasRoom = func(cluster.NodeID) bool { return !r.linksFull }
	r.env.MayForward = func(uint32, cluster.NodeID) bool { return !r.linksFull }
	r.Router = route.New(&r.env, 0)
	r.Local = &r.replica
	return r
}

func (r *rig) follow(node cluster.NodeID, term uint64) {
	r.replica.leader, r.replica.owns = route.Hint{Node: node, Term: term}, node == r.env.Self
	r.Update()
}

func (r *rig) wait(d time.Duration) {
	for end := r.env.Now.Mono + d; r.env.Now.Mono < end; {
		r.env.Now.Mono += 25 * time.Millisecond
		if r.env.FindLate(func(uint32) {}); r.Busy() {
			r.Poll()
		}
	}
}

// losePacket has a node's next packet show a gap in its numbers.
func (r *rig) losePacket(from cluster.NodeID) {
	r.env.Peers.Receive(from, &liveness.Heartbeat{Number: 2}, identity.Sound, r.env.Now.Mono)
}

// overrun has this node's rounds run late beside those of two busy peers, until it sends clients away.
func (r *rig) overrun() {
	own, sound := r.env.Peers, liveness.Condition{Fit: true, Ready: true}
	own.Watch([]cluster.NodeID{2, 3})
	var peers []*liveness.Table
	for _, node := range []cluster.NodeID{2, 3} {
		id := identity.New()
		r.NoError(id.Begin(uint64(node), 0))
		peers = append(peers, liveness.New(node, id))
	}
	for range 100 {
		r.env.Now.Mono += timeout.Heartbeat
		now := r.env.Now.Mono
		own.Advance(now, sound, liveness.Pace{Round: 100 * time.Millisecond})
		for i, peer := range peers {
			node := cluster.NodeID(2 + i)
			peer.Advance(now, sound, liveness.Pace{Work: 100})
			peer.Receive(1, new(own.Heartbeat(node, 0)), identity.Sound, now)
			own.Receive(node, new(peer.Heartbeat(1, 0)), identity.Sound, now)
		}
	}
	r.True(own.Overrun())
}

// sent takes all that was sent to a node, and returns the messages of one kind.
func (r *rig) sent(to cluster.NodeID, kind wire.Kind) (messages []wire.Message) {
	packet, err := wire.Unpack(wire.Pack(to, &liveness.Heartbeat{}, r.outboxes[:]))
	r.NoError(err)
	for section := codec.NewReader(packet.Sections[0]); section.More(); {
		var m wire.Message
		r.NoError(wire.ReadMessage(&section, &m))
		if m.Kind == kind {
			messages = append(messages, m)
		}
	}
	return messages
}

// forwarded returns the seqs of the writes that were forwarded to a node.
func (r *rig) forwarded(to cluster.NodeID) (seqs []uint64) {
	for _, m := range r.sent(to, wire.Forward) {
		request := new(api.Request)
		r.NoError(request.UnmarshalVT(m.Body))
		seqs = append(seqs, request.GetWrite().Seq-epoch)
	}
	return seqs
}

type replies []*api.Response

func (rs *replies) Reply(response *api.Response) { *rs = append(*rs, response) }

func (r *rig) submit(request *api.Request) *replies {
	got := &replies{}
	c := call.New(request, got)
	c.Deadline = r.env.Now.Mono + timeout.Call
	r.Submit(c)
	return got
}

// epoch makes small seqs valid.
const epoch = 1_800_000_000_000_000

func write(seq uint64, amount int64) *api.Request {
	add := &api.Op{Op: &api.Op_Add{Add: &api.Add{Field: "n", Amount: amount}}}
	return &api.Request{Request: &api.Request_Write{Write: &api.WriteRequest{Client: "c", Seq: epoch + seq, Key: "k", Ops: []*api.Op{add}}}}
}

func applied() []byte {
	return (&api.Encoded{Body: api.AppendMessage(nil, &api.Answer{Outcome: api.Outcome_APPLIED})}).Append(nil, 0)
}

func bounce(node uint32, term uint64) []byte {
	response := api.Refusal(api.Cause_NO_OWNER, "not here").Response()
	response.Hint = &api.Hint{Node: node, Term: term}
	return api.AppendMessage(nil, response)
}
