package changes

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
)

// A mode says how a place's index is meant.
type mode uint8

const (
	// exact goes on at the index.
	exact mode = iota
	// oldest goes on at the first entry that is kept, which must not be after the index. A consumer's first passes make it exact.
	oldest
	// copying is exact for the keys up to after. The later ones' records are still to come.
	// Until it has a key, it goes on at the end of any log that has come as far as the index.
	copying
	// newest does the same.
	newest
)

// A place is a consumer's in one shard.
type place struct {
	// next is the index of the next entry. A new consumer's is 0, until a replica has told where the log ends.
	next  uint64
	after string
	// follows, unless 0, is the checksum of the entry before next.
	follows uint32
	mode    mode
}

// uncopied reports whether all of the shard's records are still to come, so that its log is of no interest.
func (p *place) uncopied() bool { return p.mode == copying && p.after == "" }

// append takes 1 to 3 bytes for most places, as the logs of a cluster's shards grow at much the same pace.
func (p *place) append(buf []byte, neighbour uint64) []byte {
	code := int64(p.next-neighbour)<<3 | int64(p.mode)<<1
	if p.follows != 0 {
		buf = codec.AppendUint(binary.AppendVarint(buf, code|1), p.follows)
	} else {
		buf = binary.AppendVarint(buf, code)
	}
	if p.mode == copying {
		buf = codec.AppendBytes(buf, p.after)
	}
	return buf
}

func readVarint(r *codec.Reader) int64 {
	zigzag := r.Uint()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func readPlace(r *codec.Reader, neighbour uint64) (p place) {
	code := readVarint(r)
	p.next, p.mode = neighbour+uint64(code>>3), mode(code>>1&3)
	if code&1 != 0 {
		p.follows = uint32(r.Uint())
	}
	if p.mode == copying {
		p.after = string(r.Bytes())
	}
	if len(p.after) > api.MaxKeySize {
		r.Fail()
	}
	return p
}

// A cursor is all that is known of a consumer. Consumers store its text, so a new layout needs a new version.
type cursor struct {
	lineage cluster.LineageName
	// generation is the highest of any shard in that lineage.
	generation uint64
	// prefix is a hash.
	prefix uint64
	// places has those of the shards first, first+step and so on.
	first, step uint64
	places      []place

	// turn is the place with which the next pass starts. Those before it have been read up to the time swept, in this round.
	turn           int
	through, swept uint64
	// span, unless 0, is how many places that pass asks for. A consumer that is behind gets room in only a few.
	span int
	// began is when the consumer started in this lineage, and no entry before any place has a time after latest.
	began, latest uint64
	// stride, unless 0, is how much of each log's time this round covers, and goals and fronts have one for each place. See rounds.go.
	stride        uint64
	goals, fronts []uint64
	// since, unless 0, is the time at which the consumer asked to start. See since.go.
	since uint64
	// atEnd is set if the last pass found no more.
	atEnd bool
}

// Version 1 had no stride, version 2 no goals, and version 3 no fronts. Only a cursor with a since has version 5, which needs format 9.
const versionWithoutSince, cursorVersion = 4, 5

var cursorEncoding = base64.RawURLEncoding

func (c *cursor) shard(i int) uint32 { return uint32(c.first + uint64(i)*c.step) }

func (c *cursor) text() string {
	buf := append(make([]byte, 0, 128+3*len(c.places)), versionWithoutSince)
	buf = codec.AppendUints(buf, c.lineage.Cluster, c.lineage.Recovery, c.generation, c.prefix, c.first, c.step, c.through, c.swept, c.began, c.latest)
	buf = codec.AppendUints(codec.AppendBool(buf, c.atEnd), uint64(c.turn), uint64(c.span), uint64(len(c.places)))
	neighbour := uint64(0)
	for i := range c.places {
		buf, neighbour = c.places[i].append(buf, neighbour), c.places[i].next
	}
	if buf = codec.AppendUint(buf, c.stride); c.stride != 0 {
		buf = codec.AppendUints(buf, c.goals...)
		neighbour = 0
		for _, front := range c.fronts {
			buf, neighbour = binary.AppendVarint(buf, int64(front-neighbour)), front
		}
	}
	if c.since != 0 {
		buf[0] = cursorVersion
		buf = codec.AppendUint(buf, c.since)
	}
	return cursorEncoding.EncodeToString(binary.LittleEndian.AppendUint32(buf, crc32.ChecksumIEEE(buf)))
}

func parseCursor(text string) (c cursor, ok bool) {
	data, err := cursorEncoding.DecodeString(text)
	end := len(data) - crc32.Size
	if err != nil || end < 1 || data[0] == 0 || data[0] > cursorVersion || crc32.ChecksumIEEE(data[:end]) != binary.LittleEndian.Uint32(data[end:]) {
		return c, false
	}
	r := codec.NewReader(data[1:end])
	c = cursor{
		lineage: cluster.LineageName{Cluster: r.Uint(), Recovery: r.Uint()}, generation: r.Uint(), prefix: r.Uint(), first: r.Uint(), step: r.Uint(),
		through: r.Uint(), swept: r.Uint(), began: r.Uint(), latest: r.Uint(), atEnd: r.Bool(), turn: r.Count(), span: r.Count(),
	}
	c.places = make([]place, r.Count())
	neighbour := uint64(0)
	for i := range c.places {
		c.places[i] = readPlace(&r, neighbour)
		neighbour = c.places[i].next
	}
	if data[0] > 1 {
		c.stride = r.Uint()
	}
	if data[0] > 2 && c.stride != 0 {
		for range c.places {
			c.goals = append(c.goals, r.Uint())
		}
	}
	if data[0] > 3 && c.stride != 0 {
		neighbour = 0
		for range c.places {
			neighbour += uint64(readVarint(&r))
			c.fronts = append(c.fronts, neighbour)
		}
	}
	if data[0] > versionWithoutSince {
		c.since = r.Uint()
	}
	return c, r.Err() == nil && !r.More() && c.first < c.step && c.step <= math.MaxUint32 && c.turn < len(c.places)
}
