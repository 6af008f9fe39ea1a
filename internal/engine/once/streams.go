package once

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/model/record"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// A device may stay away for longer than outcomes are kept, and must then learn whether its outbox's writes ever
// arrived. So from format 9 on, each shard has a stream table, with the lowest and the highest seq of each stream.
//
// The table is a hash table of a fixed size, whose buckets are private records. A full bucket folds the oldest
// streams of its busiest names into one row for each name. So the table may overstate what a stream has sent, and
// never understates it. journal/stream-table.md has the reasons and the sizes.

const (
	// StreamBuckets is the number of buckets in a shard. All streams of a name share one.
	StreamBuckets = 2048
	bucketRows    = 1024
)

// CoverageKey is the private record of a shard's Coverage. It begins with RolledKey, as it may be in an empty cluster.
var CoverageKey = RolledKey + "s"

// BucketKey is the private record of a Bucket.
func BucketKey(bucket uint16) string {
	return CoverageKey + string(binary.BigEndian.AppendUint16(nil, bucket))
}

// Coverage says which of a shard's completion records its stream table accounts for.
type Coverage struct {
	// From is the lowest seq that the table speaks for, or 0 if the shard has no table yet.
	From uint64
	// Unswept is at or below the seq of each stream's record that the table lacks, or 0 if it lacks none.
	Unswept uint64
}

// IsWhole reports whether each record from c.From on is in the table, or is kept by a shard with these times.
func (c Coverage) IsWhole(t *entry.Times) bool {
	return c.From != 0 && (c.Unswept == 0 || c.Unswept >= t.KeptFrom)
}

// Head encodes c as a private record.
func (c Coverage) Head() []byte {
	return codec.AppendUints([]byte{record.OpaqueMark}, c.From, c.Unswept)
}

// ReadCoverage is the reverse of Head. An empty head says that there is no table.
func ReadCoverage(head []byte) (Coverage, error) {
	if len(head) == 0 {
		return Coverage{}, nil
	}
	in := codec.NewReader(head[1:])
	c := Coverage{From: in.Uint(), Unswept: in.Uint()}
	return c, in.Err()
}

// SweepPeriod is how far, in µs, the horizon may pass a record before that is swept into the table. It leaves
// twice as long for the sweep. The lower bound keeps a cluster with hardly any such time from sweeping without end.
func (p Policy) SweepPeriod() uint64 {
	window, kept := p.spans()
	return max((kept-window)/3, window/5)
}

// RecoveredBefore returns a seq above any that a forced recovery of a shard may have lost, or 0 if it has had none.
func (o *Origins) RecoveredBefore(shard uint32, p Policy) uint64 {
	if o.layout == nil || o.layout.RecoveredBy(shard) == 0 {
		return 0
	}
	return p.FenceAt(o.layout.RecoveredBy(shard))
}

// StreamID has a hash of the device's name in its upper half, and one of the stream in its lower half.
// A half of 0 stands for all that were folded. Streams whose hashes collide share a row, which only overstates.
type StreamID uint64

// WritesOf names the row of a stream's completion records.
func WritesOf(stream string) StreamID { return streamID(stream, "") }

// FollowUpsFrom names the row of the follow-ups that a stream's writes have sent here from other shards.
func FollowUpsFrom(stream string) StreamID { return streamID(stream, "f") }

func streamID(stream, kind string) StreamID {
	hash := func(text string) StreamID {
		sum := sha256.Sum256([]byte(text))
		return StreamID(max(binary.BigEndian.Uint32(sum[:]), 1))
	}
	name := stream[:strings.LastIndexByte(stream, '/')+1]
	return hash(name)<<32 | hash(kind+"\x00"+stream)
}

// Bucket returns the bucket that has the row.
func (id StreamID) Bucket() uint16 { return uint16(id >> 32 % StreamBuckets) }

// name returns the row into which the streams of id's name are folded.
func (id StreamID) name() StreamID { return id >> 32 << 32 }

// Row has the lowest and the highest seq of a stream.
type Row struct {
	ID              StreamID
	Lowest, Highest uint64
}

// Bucket is a list of rows.
type Bucket []Row

// Find returns a stream's row, which is empty if there is none, and the highest of its seqs that may be folded away.
func (b Bucket) Find(id StreamID) (own Row, folded uint64) {
	for _, row := range b {
		switch row.ID {
		case id:
			own = row
		case id.name(), 0:
			folded = max(folded, row.Highest)
		}
	}
	return own, folded
}

// Compact returns a bucket that has one row for each id, and is within its size. It reuses b's memory.
func (b Bucket) Compact() Bucket {
	if b = b.joined(); len(b) <= bucketRows {
		return b
	}
	var names []Bucket
	for rest := b; len(rest) > 0; {
		count := sort.Search(len(rest), func(i int) bool { return rest[i].ID.name() != rest[0].ID.name() })
		names, rest = append(names, rest[:count]), rest[count:]
	}
	// Each name gets the same share, which is the largest that fits.
	share := max(1, sort.Search(bucketRows, func(share int) bool {
		rows := 0
		for _, name := range names {
			rows += min(len(name), share+1)
		}
		return rows > bucketRows
	}))
	for _, name := range names {
		name.foldOldest(share, name[0].ID.name())
	}
	b = b.joined()
	b.foldOldest(bucketRows, 0)
	return b.joined()
}

// foldOldest gives its oldest rows one id, so that so many are left once they are joined.
func (b Bucket) foldOldest(rows int, into StreamID) {
	if len(b) <= rows {
		return
	}
	age := func(row Row) uint64 {
		if row.ID == into {
			return 0
		}
		return row.Highest
	}
	slices.SortFunc(b, func(x, y Row) int { return cmp.Or(cmp.Compare(age(y), age(x)), cmp.Compare(x.ID, y.ID)) })
	for i := rows - 1; i < len(b); i++ {
		b[i].ID = into
	}
}

// joined sorts the rows by id, and makes one of those that share an id.
func (b Bucket) joined() Bucket {
	slices.SortFunc(b, func(x, y Row) int { return cmp.Compare(x.ID, y.ID) })
	all := b[:0]
	for _, row := range b {
		all = all.with(row)
	}
	return all
}

// with appends a row, or widens the last one if that has the same id.
func (b Bucket) with(row Row) Bucket {
	if len(b) == 0 || b[len(b)-1].ID != row.ID {
		return append(b, row)
	}
	last := &b[len(b)-1]
	last.Lowest, last.Highest = min(last.Lowest, row.Lowest), max(last.Highest, row.Highest)
	return b
}

// Head encodes b as a private record.
func (b Bucket) Head() []byte {
	head := []byte{record.OpaqueMark}
	for _, row := range b {
		head = codec.AppendUints(codec.AppendFixed(head, uint64(row.ID)), row.Lowest, row.Highest-row.Lowest)
	}
	return head
}

// ReadBucket is the reverse of Head. An empty head has no rows.
func ReadBucket(head []byte) (b Bucket, _ error) {
	in := codec.NewReader(head[min(len(head), 1):])
	for in.More() {
		row := Row{ID: StreamID(in.Fixed()), Lowest: in.Uint()}
		row.Highest = row.Lowest + in.Uint()
		b = append(b, row)
	}
	return b, in.Err()
}

// Sweep gathers the rows of a shard's completion records, by bucket. Its memory is bounded as the table is.
type Sweep struct {
	Buckets map[uint16]Bucket
	// A client's records come in runs, so its hash is seldom worked out.
	client string
	id     StreamID
}

// Add takes any completion record, and ignores those that are not a stream's.
func (s *Sweep) Add(d state.Decision) {
	id, seq := s.id, d.Seq
	switch client := codec.View(d.Client); {
	case entry.IsPrivate(client):
		// Only a stream's notes have both a fingerprint, which names the row, and a seq for the answer.
		if d.Fingerprint == 0 || len(d.Answer) != 8 {
			return
		}
		id, seq = StreamID(d.Fingerprint), binary.BigEndian.Uint64(d.Answer)
	case !api.IsStream(client):
		return
	case d.Client != s.client:
		id = WritesOf(d.Client)
		s.client, s.id = strings.Clone(d.Client), id
	}
	if s.Buckets == nil {
		s.Buckets = map[uint16]Bucket{}
	}
	b := s.Buckets[id.Bucket()].with(Row{ID: id, Lowest: seq, Highest: seq})
	if len(b) >= 2*bucketRows {
		b = b.Compact()
	}
	s.Buckets[id.Bucket()] = b
}
