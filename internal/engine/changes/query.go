package changes

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// A Query asks one node for the changes of some shards.
type Query struct {
	// Room is about how many bytes of changes are wanted.
	Room int

	lineage cluster.LineageName
	prefix  string
	// until is the request's, and the others are the cursor's.
	until, latest, stride, since uint64
	asks                         []ask
}

type ask struct {
	place
	shard uint32
	// copies lets a place that is copying have its next piece, and settles makes one that is oldest exact.
	copies, settles bool
	// goal and limit are the cursor's.
	goal, limit uint64
}

// A Reply has a run for each shard of a query.
type Reply struct {
	runs []run
	// latest is the cursor's, for the places that the runs have changed.
	latest uint64
}

type status uint8

const (
	// elsewhere means that the node has no replica, or one that has not come as far as the place.
	elsewhere status = iota
	// gone means that the replica no longer has the place. The run's is the next that it has.
	gone
	rewound
	// crowdedOut means that the shard has more, and that the query had no room for its turn.
	crowdedOut
	// partial and whole say whether the run reaches the end of the replica's log.
	partial
	whole
)

// A run has a shard's changes from one place to another.
type run struct {
	place
	status status
	owned  bool
	leader cluster.NodeID
	// first is where the replica has settled a place that was oldest, and lasts the age up to which its log would have given entries.
	first, lasts uint64
	// A follower that does so also tells of the last entry that it has received, and until when it is known to have had all.
	last, lastAt uint64
	// goal is the place's, after the run.
	goal uint64
	// keepers are the nodes that may have earlier entries than that, or a place that is gone here.
	keepers []cluster.NodeID
	// unreceived is set if the entry at the place has not come to the replica.
	unreceived bool
	// time is that of the last entry before the place, or 0 if it is not known.
	time uint64
	// through is the tip's, if the run is whole.
	through uint64
	// changes are encoded as the fields of an api.ChangePage.
	changes []byte
	count   int
}

// Encode returns the query as it is sent.
func (q *Query) Encode() []byte {
	buf := codec.AppendUints(make([]byte, 0, 1024+8*len(q.asks)), uint64(q.Room), q.lineage.Cluster, q.lineage.Recovery, q.until, q.latest, q.stride)
	buf = codec.AppendUint(codec.AppendBytes(buf, q.prefix), len(q.asks))
	for i := range q.asks {
		a := &q.asks[i]
		buf = codec.AppendBool(codec.AppendBool(codec.AppendUints(a.append(buf, 0), uint64(a.shard), a.goal, a.limit), a.copies), a.settles)
	}
	if q.since != 0 {
		buf = codec.AppendUint(buf, q.since)
	}
	return buf
}

// DecodeQuery reads what Encode returned.
func DecodeQuery(data []byte) (*Query, error) {
	r := codec.NewReader(data)
	q := &Query{
		Room: int(uint32(r.Uint())), lineage: cluster.LineageName{Cluster: r.Uint(), Recovery: r.Uint()}, until: r.Uint(), latest: r.Uint(),
		stride: r.Uint(), prefix: string(r.Bytes()), asks: make([]ask, r.Count()),
	}
	for i := range q.asks {
		q.asks[i] = ask{place: readPlace(&r, 0), shard: uint32(r.Uint()), goal: r.Uint(), limit: r.Uint(), copies: r.Bool(), settles: r.Bool()}
	}
	if r.More() {
		q.since = r.Uint()
	}
	return q, r.Err()
}

// Encode returns the reply as it is sent.
func (reply *Reply) Encode() []byte {
	size := 0
	for i := range reply.runs {
		size += 32 + len(reply.runs[i].changes)
	}
	buf := codec.AppendUint(make([]byte, 0, size+1024), reply.latest)
	for i := range reply.runs {
		r := &reply.runs[i]
		buf = codec.AppendUints(codec.AppendBool(codec.AppendBool(r.append(buf, 0), r.unreceived), r.owned), uint64(r.status), uint64(r.leader), r.time, r.through, uint64(r.count))
		buf = codec.AppendUint(codec.AppendBytes(codec.AppendUints(buf, r.first, r.lasts, r.last, r.lastAt, r.goal), r.changes), len(r.keepers))
		for _, node := range r.keepers {
			buf = codec.AppendUint(buf, uint64(node))
		}
	}
	return buf
}

// DecodeReply reads the encoded reply to q, and keeps its bytes.
func (q *Query) DecodeReply(data []byte) (*Reply, error) {
	r, runs := codec.NewReader(data), make([]run, len(q.asks))
	latest := r.Uint()
	for i := range runs {
		runs[i] = run{
			place: readPlace(&r, 0), unreceived: r.Bool(), owned: r.Bool(), status: status(r.Uint()), leader: cluster.NodeID(r.Uint()),
			time: r.Uint(), through: r.Uint(), count: int(r.Uint()), first: r.Uint(), lasts: r.Uint(), last: r.Uint(), lastAt: r.Uint(), goal: r.Uint(),
			changes: r.Bytes(), keepers: make([]cluster.NodeID, r.Count()),
		}
		for n := range runs[i].keepers {
			runs[i].keepers[n] = cluster.NodeID(r.Uint())
		}
	}
	if r.Err() != nil || r.More() {
		return nil, codec.ErrMalformed
	}
	return &Reply{runs, latest}, nil
}

// Empty returns a query for no shard, which only shows whether a node answers.
func (q *Query) Empty() *Query { return &Query{lineage: q.lineage} }
