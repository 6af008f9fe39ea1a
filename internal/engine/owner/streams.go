package owner

import (
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/model/entry"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// An owner keeps its shard's stream table (once/streams.go) up to date, so that a write need not.
//
//  1. The first record of a stream that the table lacks is logged behind a coverage which says so.
//  2. Well before the store may drop that record, a sweep reads all records from there on.
//  3. The sweep merges their rows into the buckets, a few in each tick, and logs the new coverage last.
//     To merge a row twice changes nothing, so the next owner simply starts an unfinished sweep again.
//
// A shard that no outbox writes to is never swept. signs.go and orphans.go have the answers that the table gives.

const (
	// maxSweeps bounds the sweeps of one lane, as each holds its rows in memory.
	maxSweeps = 8
	// A sweep reads about so many records in a tick. One long read would hold up the node's stop, and the shard's move.
	recordsAtOnce = 64 << 10
	// It then merges at most so many buckets in a tick, and stops early once they come to so many bytes.
	bucketsAtOnce, bucketBytesAtOnce = 256, 256 << 10
)

// streams is what an owner knows of its stream table, pending entries included.
type streams struct {
	// coverage is read together with the state of the follow-ups.
	coverage once.Coverage
	// untracked is set if the shard may have a stream's record from before its table was started.
	untracked bool
	// These are the numbers of the entries that have a stream's latest record, and the end of the latest sweep.
	lastRecord, lastSweep uint64
	sweep                 *sweep
}

type sweep struct {
	once.Sweep
	// next is where the next piece of the records begins. Once all are read, left has the buckets that are yet to be merged.
	next             string
	left             []uint16
	reading, readAll bool
	// The sweep has seen the entries up to applied, whose times had this horizon, and all records from keptFrom on.
	applied, horizon, keptFrom uint64
}

func (o *Owner) knowsStreams() bool { return o.followUps == nil || o.followUps.known() }

// awaitStreams has a stream's write wait until the coverage is known. It reports whether the write can go on now.
func (o *Owner) awaitStreams(t *task) bool {
	return o.knowsStreams() || !api.IsStream(t.call.Brief().Client()) || o.awaitFollowUps(t)
}

// startStreams starts the shard's table if the format allows that, and reports whether the shard has a table.
func (o *Owner) startStreams() bool {
	s := &o.streams
	if s.coverage.From == 0 && o.env.Formats.Uses(cluster.Format9) {
		if s.coverage.From = 1; s.untracked {
			s.coverage.From = o.pending.highest + 1
		}
		o.logCoverage()
	}
	return s.coverage.From != 0
}

// expectStream logs that the table is about to lack a record, unless the coverage says so already.
// It reports whether the shard has a table.
func (o *Owner) expectStream() bool {
	s := &o.streams
	if !o.startStreams() {
		return false
	}
	if s.coverage.Unswept == 0 {
		s.coverage.Unswept = max(o.open().times.Horizon, 1)
		o.logCoverage()
	}
	return true
}

// hasRoomFor is HasRoom for a client's write or follow-up. A stream's may need a coverage first, which takes room too.
func (o *Owner) hasRoomFor(client []byte) bool {
	if api.IsStream(client) && o.HasRoom() {
		o.expectStream()
	}
	return o.HasRoom()
}

// trackStream comes before a stream's record is added to the open entry. It reports whether the shard has a table.
func (o *Owner) trackStream() bool {
	if !o.expectStream() {
		o.streams.untracked = true
		return false
	}
	o.streams.lastRecord = o.open().number
	return true
}

// logCoverage leaves the entry open, as a write may have been judged by that entry's times.
func (o *Owner) logCoverage() (number uint64) {
	joining := o.pending.joining
	o.pending.joining = true
	number = o.add(&entry.Write{Key: []byte(once.CoverageKey), Head: o.streams.coverage.Head()})
	o.pending.joining = joining
	return number
}

// sweepStreams does the work of one tick.
func (o *Owner) sweepStreams() {
	s := &o.streams
	switch {
	case s.coverage.From != 0 && s.coverage.Unswept == 0:
	case !o.knowsStreams() || !o.env.Now.Sure() || !o.Serves() || o.patrolRests():
	case s.coverage.From == 0:
		o.startStreams()
	case s.sweep != nil && s.sweep.reading:
	case s.sweep != nil && s.sweep.readAll:
		o.mergeBuckets()
	case s.sweep != nil:
		o.readRecords()
	case o.env.sweeps == maxSweeps || o.pending.applied < s.lastSweep: // A merge must read what the last one wrote.
	case o.times().Horizon >= s.coverage.Unswept+o.env.Policy.SweepPeriod():
		s.sweep = &sweep{applied: o.pending.applied, horizon: o.applied.Times.Horizon}
		o.env.sweeps++
		o.readRecords()
	}
}

func (o *Owner) readRecords() {
	w, since := o.streams.sweep, o.streams.coverage.Unswept
	w.reading = true
	o.scan(func(store state.Reader) (err error) {
		w.next, err = store.DecidedPiece(o.shard, w.next, since, recordsAtOnce, w.Add)
		return err
	}, func() {
		if w.reading, w.readAll = false, w.next == ""; w.readAll {
			w.keptFrom, w.left = o.applied.Times.KeptFrom, slices.Sorted(maps.Keys(w.Buckets))
			o.mergeBuckets()
		}
	})
}

func (o *Owner) mergeBuckets() {
	w := o.streams.sweep
	w.reading = true
	var merged []entry.Write
	o.scan(func(store state.Reader) error {
		size := 0
		for _, index := range w.left[:min(len(w.left), bucketsAtOnce)] {
			bucket, err := readBucket(store, o.shard, index)
			if err != nil {
				return err
			}
			head := append(bucket, w.Buckets[index]...).Compact().Head()
			merged = append(merged, entry.Write{Key: []byte(once.BucketKey(index)), Head: head})
			if size += len(head); size >= bucketBytesAtOnce {
				break
			}
		}
		return nil
	}, func() {
		for w.reading = false; len(merged) > 0 && o.HasRoom(); merged, w.left = merged[1:], w.left[1:] {
			o.add(&merged[0])
		}
		if len(w.left) == 0 {
			o.finishSweep()
		}
	})
}

func (o *Owner) finishSweep() {
	s, w := &o.streams, o.streams.sweep
	if w.keptFrom > s.coverage.Unswept {
		s.coverage.From = max(s.coverage.From, w.keptFrom) // The sweep was late, and may have missed records.
	}
	// A record that the sweep has not seen was judged by that horizon or a later one.
	if s.coverage.Unswept = max(s.coverage.Unswept, w.horizon); s.lastRecord <= w.applied {
		s.coverage.Unswept = 0
	}
	s.lastSweep = o.logCoverage()
	o.dropSweep()
}

func (o *Owner) dropSweep() {
	if o.streams.sweep != nil {
		o.streams.sweep = nil
		o.env.sweeps--
	}
}

// remembered is what the stream table says of one stream.
type remembered struct {
	coverage once.Coverage
	once.Row
	folded uint64
}

// read must follow the read of the stream's records. Any that was dropped before that is then in the table.
func (r *remembered) read(store state.Reader, shard uint32, id once.StreamID) (err error) {
	if r.coverage, err = readCoverage(store, shard); err != nil {
		return err
	}
	bucket, err := readBucket(store, shard, id.Bucket())
	r.Row, r.folded = bucket.Find(id)
	return err
}

// knownFrom returns the seq below which the stream may have had a record that shows neither in the row nor in the
// store. The times must be from after the read.
func (r *remembered) knownFrom(t *entry.Times) uint64 {
	if !r.coverage.IsWhole(t) {
		return t.KeptFrom
	}
	return min(max(r.coverage.From, r.folded+1), t.KeptFrom)
}

// hides reports whether a file with a floor is older than a stream that is folded. Its own stream may be among those,
// and then counts as found, so that no wrong clock can make the file pass for young.
func (r *remembered) hides(floor uint64) bool { return floor > api.MinSeq && floor <= r.folded }

func readCoverage(store state.Reader, shard uint32) (once.Coverage, error) {
	head, err := store.Head(shard, once.CoverageKey)
	if err != nil {
		return once.Coverage{}, err
	}
	return once.ReadCoverage(head)
}

func readBucket(store state.Reader, shard uint32, index uint16) (once.Bucket, error) {
	head, err := store.Head(shard, once.BucketKey(index))
	if err != nil {
		return nil, err
	}
	return once.ReadBucket(head)
}
