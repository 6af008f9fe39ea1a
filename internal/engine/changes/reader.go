package changes

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A cursor keeps the checksums of so many shards, which are those that it has read last. Disks that are put back lose those entries first.
const checkedShards = 32

// mapDelay is more than a node can go on serving without the map of a recovery.
const mapDelay = 2 * time.Minute

// A Reader makes the page for one request.
type Reader struct {
	request *api.ChangesRequest
	cursor  cursor
	// moved says which places have, and advanced whether any did in the last pass.
	moved    []bool
	advanced bool
	// runs has the page's changes, which come to size and count.
	runs        [][]byte
	size, count int
	stuck, lost []uint32
}

// Open takes a checked request at a cluster time. It returns a reader or the refusal.
func Open(request *api.ChangesRequest, layout *cluster.Map, now uint64) (*Reader, *api.Answer) {
	parts, shards := uint64(max(request.Parts, 1)), uint64(layout.Shards)
	if parts > shards {
		return nil, api.Refusal(api.Cause_MALFORMED, fmt.Sprintf("the cluster's %d shards can't make %d parts", shards, parts))
	}
	r := &Reader{request: request, cursor: cursor{
		lineage: layout.LineageName(), prefix: xxhash.Sum64String(request.Prefix),
		first: uint64(request.Part) % parts, step: parts, swept: math.MaxUint64, began: now,
	}}
	c := &r.cursor
	if len(layout.Generations) > 0 {
		c.generation = slices.Max(layout.Generations)
	}
	c.places = slices.Repeat([]place{startOf(request.From)}, c.placesAmong(shards))
	r.moved, c.goals, c.fronts = make([]bool, len(c.places)), make([]uint64, len(c.places)), make([]uint64, len(c.places))
	if request.Cursor == "" {
		return r, nil
	}
	if since, err := time.Parse(time.RFC3339, request.Cursor); err == nil {
		return r, r.startAt(since, layout)
	}
	old, ok := parseCursor(request.Cursor)
	sameCluster := old.lineage.Cluster == c.lineage.Cluster
	descends := sameCluster && (old.lineage.Recovery == 0 ||
		slices.ContainsFunc(layout.Recoveries, func(step cluster.Recovery) bool { return step.ID == old.lineage.Recovery }))
	switch {
	case !ok || sameCluster && len(old.places) != old.placesAmong(shards):
		return nil, api.Refusal(api.Cause_MALFORMED, "cursor must be empty, or exactly as a page gave it, or a time in RFC 3339")
	case old.prefix != c.prefix:
		return nil, api.Refusal(api.Cause_MALFORMED, "the cursor was made with another prefix")
	case c.step%old.step != 0 || c.first%old.step != old.first:
		return nil, api.Refusal(api.Cause_MALFORMED, fmt.Sprintf("the cursor was made for part %d of %d", cmp.Or(old.first, old.step), old.step))
	case sameCluster && !descends && now < old.began+uint64(mapDelay.Microseconds()):
		return nil, api.Refusal(api.Cause_NOT_SERVING, "this node has not heard of the cursor's recovery: ask another")
	case old.lineage != c.lineage && !request.AcceptLoss:
		return nil, rewoundRefusal()
	}
	if sameCluster && !descends {
		return r, r.putBack()
	}
	r.resume(&old, layout, descends)
	return r, nil
}

func (c *cursor) placesAmong(shards uint64) int { return int((shards + c.step - 1 - c.first) / c.step) }

func startOf(from api.ChangesRequest_From) place {
	return place{mode: [...]mode{api.ChangesRequest_OLDEST: oldest, api.ChangesRequest_NOW: newest, api.ChangesRequest_RECORDS: copying}[from]}
}

func rewoundRefusal() *api.Answer {
	return api.Refusal(api.Cause_REWOUND, "the cursor is from before a recovery or a restore, or from another cluster: "+
		"changes that it has passed may have been undone, and others may be missing")
}

// resume takes the places of the shards that no recovery or restore has founded anew.
func (r *Reader) resume(old *cursor, layout *cluster.Map, descends bool) {
	c := &r.cursor
	for i := range c.places {
		if shard := c.shard(i); descends && layout.Generation(shard) <= old.generation {
			at := uint64(shard) / old.step
			if c.places[i] = old.places[at]; old.fronts != nil {
				c.fronts[i] = old.fronts[at]
			}
		} else {
			r.lost = append(r.lost, shard)
		}
	}
	if descends {
		c.latest, c.stride, c.since = old.latest, old.stride, old.since
	}
	if c.lineage == old.lineage {
		c.began = old.began
	}
	if len(r.lost) == 0 {
		c.through = old.through
	}
	if len(r.lost) == 0 && c.step == old.step {
		c.turn, c.span, c.swept, c.atEnd = old.turn, old.span, old.swept, old.atEnd
		copy(c.goals, old.goals)
	}
}

// Size returns the bytes of the changes so far, and Count their number.
func (r *Reader) Size() int  { return r.size }
func (r *Reader) Count() int { return r.count }

// AtEnd reports whether the last pass found no more. Before the first, that is the last of the cursor's page.
func (r *Reader) AtEnd() bool { return r.cursor.atEnd }

// Advanced reports whether the last pass got any further.
func (r *Reader) Advanced() bool { return r.advanced }

// Stuck returns the shards that a page would list as such.
func (r *Reader) Stuck() []uint32 { return r.stuck }

// HasNews reports whether the page is worth sending before the request's wait is over.
// A new consumer gets its cursor at once, so that a broken connection can't move its start.
func (r *Reader) HasNews() bool {
	return r.count > 0 || len(r.lost) > 0 || r.request.Cursor == "" || r.request.Until != 0 && r.cursor.through >= r.request.Until
}

// Through returns the time from which the consumer's lag counts.
func (r *Reader) Through() uint64 { return cmp.Or(r.cursor.through, r.cursor.began) }

// Page ends the reader. It returns the page without its changes, and those as protobuf, which may be put before or after the rest.
func (r *Reader) Page(now uint64) (page *api.ChangePage, changes [][]byte) {
	c, checked := &r.cursor, 0
	for _, moved := range [...]bool{true, false} {
		for i := range c.places {
			if p := &c.places[i]; r.moved[i] == moved && p.follows != 0 {
				if checked++; checked > checkedShards {
					p.follows = 0
				}
			}
		}
	}
	slices.Sort(r.lost)
	return &api.ChangePage{
		Cursor: c.text(), More: !c.atEnd, Through: c.through, Now: now, Lineage: c.lineage.String(), Stuck: r.stuck, Lost: slices.Compact(r.lost),
	}, r.runs
}
