package list

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// A Query asks one node for a page of some shards.
type Query struct {
	lineage cluster.LineageName
	// from is the first key that is wanted.
	prefix, from string
	limit, room  int
	shards       []uint32
}

func (q *Query) emptyPage() page {
	return page{limit: q.limit, room: q.room, through: q.prefix + pastText}
}

// A Reply has the page of all of a query's shards but the unserved.
type Reply struct {
	page
	unserved []uint32
}

// Encode returns the query as it is sent.
func (q *Query) Encode() []byte {
	buf := codec.AppendUints(nil, q.lineage.Cluster, q.lineage.Recovery, uint64(q.limit), uint64(q.room))
	return appendShards(codec.AppendBytes(codec.AppendBytes(buf, q.prefix), q.from), q.shards)
}

// DecodeQuery reads what Encode returned.
func DecodeQuery(data []byte) (*Query, error) {
	r := codec.NewReader(data)
	q := &Query{
		lineage: cluster.LineageName{Cluster: r.Uint(), Recovery: r.Uint()}, limit: int(uint32(r.Uint())), room: int(uint32(r.Uint())),
		prefix: string(r.Bytes()), from: string(r.Bytes()), shards: readShards(&r),
	}
	return q, r.Err()
}

// Encode returns the reply as it is sent.
func (reply *Reply) Encode() []byte {
	buf := appendShards(make([]byte, 0, reply.size+6*len(reply.items)+1024), reply.unserved)
	buf = codec.AppendUint(codec.AppendBool(codec.AppendBytes(buf, reply.through), reply.more), len(reply.items))
	for _, it := range reply.items {
		buf = codec.AppendBytes(codec.AppendBytes(buf, it.key), it.record)
	}
	return buf
}

// DecodeReply reads what Encode returned, and keeps its bytes.
func DecodeReply(data []byte) (*Reply, error) {
	r := codec.NewReader(data)
	reply := &Reply{unserved: readShards(&r), page: page{through: string(r.Bytes()), more: r.Bool()}}
	for range r.Count() {
		reply.items = append(reply.items, item{string(r.Bytes()), r.Bytes()})
	}
	if r.Err() != nil || r.More() {
		return nil, codec.ErrMalformed
	}
	return reply, nil
}

func appendShards(buf []byte, shards []uint32) []byte {
	buf = codec.AppendUint(buf, len(shards))
	for _, shard := range shards {
		buf = codec.AppendUint(buf, shard)
	}
	return buf
}

func readShards(r *codec.Reader) (shards []uint32) {
	for range r.Count() {
		shards = append(shards, uint32(r.Uint()))
	}
	return shards
}
