package audit

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/api"
)

// Writes to different keys leave no results that order them. What can be seen
// is that one had applied by a time at which the other had not.

// ordered is an applied write, as the third pass sees it.
type ordered struct {
	seq                             uint64
	sent, settled, earliest, latest micros
	client, key                     []byte
}

const orderedHeadSize = 6 * 8

func (a *auditor) spillForOrder(key string, w *write) {
	if a.header.Shards == 0 {
		return
	}
	buf := a.scratch[:0]
	for _, n := range []micros{micros(w.seq), w.sent, w.settled, w.earliest, w.latest, micros(len(w.client))} {
		buf = binary.LittleEndian.AppendUint64(buf, uint64(n))
	}
	a.scratch = append(append(buf, w.client...), key...)
	a.byClient.add(xxhash.Sum64String(w.client)+uint64(api.ShardOf(key, a.header.Shards)), a.scratch)
}

func parseOrdered(record []byte) ordered {
	number := func(i int) micros { return micros(binary.LittleEndian.Uint64(record[8*i:])) }
	text, split := record[orderedHeadSize:], number(5)
	return ordered{uint64(number(0)), number(1), number(2), number(3), number(4), text[:split], text[split:]}
}

// checkShardOrder takes one client's applied writes to one shard.
func (a *auditor) checkShardOrder(records [][]byte) error {
	writes := make([]ordered, len(records))
	for i, record := range records {
		writes[i] = parseOrdered(record)
	}
	slices.SortFunc(writes, func(x, y ordered) int { return cmp.Or(slices.Compare(x.client, y.client), cmp.Compare(x.seq, y.seq)) })
	slowest := writes[0] // Among this client's earlier writes, the one known to have applied last.
	for i := 1; i < len(writes); i++ {
		previous, t := writes[i-1], writes[i]
		if !slices.Equal(previous.client, t.client) {
			slowest = t
			continue
		}
		if t.sent < previous.settled {
			a.tested(ShardOrder, min(previous.sent, t.sent), max(previous.settled, t.settled))
		}
		if slowest.seq < t.seq && t.latest < slowest.earliest {
			a.broke(ShardOrder, nil, "(%s, %d) had applied to %s by %d, but the earlier (%s, %d) had not applied to %s at %d",
				t.client, t.seq, t.key, t.latest, slowest.client, slowest.seq, slowest.key, slowest.earliest)
		}
		if t.earliest > slowest.earliest {
			slowest = t
		}
	}
	return nil
}
