package machine

import (
	"slices"

	"github.com/parcelwise/waybill/api"
)

// downSinceTheLoss returns the shards that have been without an owner under the present lineage.
func (c *cluster) downSinceTheLoss() []*shard {
	return slices.DeleteFunc(slices.Clone(c.shards), func(s *shard) bool { return s.downUntil <= max(c.restoredAt, c.recoveredAt) })
}

func (c *cluster) closedNow() []*shard {
	return slices.DeleteFunc(slices.Clone(c.shards), func(s *shard) bool { return s.closedUntil <= c.now })
}

// searchBy is one opening's search for a stream in a shard.
type searchBy struct {
	life   *transcript
	stream string
	shard  *shard
}

// searches has the time of each such search, and of the last one by the opening that then claimed an id.
type searches struct {
	searchedAt  map[searchBy]int64
	searchedFor map[Item]int64
}

func (w *world) noteSearches(life *transcript, call Call, scans []*scan, r *Reply) {
	for i, id := range call.Items {
		if call.Kind == Look && id.Lineage == "" && r != nil && i < len(r.Answers) && !isAway(r.Answers[i]) {
			w.searchedAt[searchBy{life, id.Client, w.shardOf(scans[i].key)}] = w.now
		}
	}
}

func (d *device) noteClaim(call Call) {
	if c := parseClaim(call.Event); call.Kind == Claim && !c.farewell {
		for i, number := range c.numbers {
			d.searchedFor[Item{Client: call.Stream, Seq: c.seq + int64(i)}] = d.searchedAt[searchBy{d.life, call.Stream, d.shardOf(d.rows[number].Key)}]
		}
	}
}

// checkOrderAcrossCopies holds that no copy of the file sends a write behind a later one of its queue, also if that write
// has ended in a history that is gone. It passes over the cases that journal/bugs/undone-write-passes-a-later-one.md leaves open.
func (w *world) checkOrderAcrossCopies() {
	applied := map[*scan]record{}
	for _, s := range w.shards {
		for _, r := range s.log {
			applied[r.scan] = r
		}
	}
	for _, s := range w.scans {
		for _, earlier := range s.behind {
			first, second := applied[s], applied[earlier]
			if first.place == 0 || second.place < first.place || earlier.mayDouble || earlier.old {
				continue
			}
			claims := w.shardOf(api.ClaimKey(earlier.stream))
			claimedFirst, farewellLost, claimsDown := second.seq <= first.at, claims.recoveredAt >= first.at, slices.Contains(first.outages, claims)
			// The two share a shard only by a part, and the earlier one's home was recovered once both had applied.
			home := w.shardOf(earlier.key)
			undoneAlone := home != w.shardOf(s.key) && home.recoveredAt >= first.at
			// The cancel that stands in for a farewell is made only in the later write's home.
			cancelledElsewhere := (claimsDown || slices.Contains(first.fenced, claims)) && home != w.shardOf(s.key)
			// Nor does it stop an older copy that runs at the same time, and has searched already.
			searched := w.searchedFor[Item{Client: second.client, Seq: second.seq}]
			searchedFirst := claimsDown && searched != 0 && searched <= first.at
			if !claimedFirst && !farewellLost && !undoneAlone && !cancelledElsewhere && !searchedFirst {
				w.t.Fatalf("%s applied before %s, which an older copy of the file then sent", s.name, earlier.name)
			}
		}
	}
}

// checkAllHaveEnded is for a cancel that stands in for a stream's farewell in one shard.
func (d *device) checkAllHaveEnded(stream string, s *shard) {
	for _, r := range d.rows {
		if r.Stream == stream && d.shardOf(r.Key) == s {
			d.t.Fatalf("an id of %s was cancelled, and %s is still queued", stream, r.scan.name)
		}
	}
}
