package machine

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/parcelwise/waybill/api"
)

var seeds = flag.Uint64("seeds", boundSeeds, "how many seeds to play for each mix of faults")

// Each mix also has crashes, lost messages, garbling, failing disks, refused tokens, and shards that are down or full.
var mixes = []string{
	"",
	"copy",
	"copy sleep",
	"copy sleep old",
	"copy sleep cancel",
	"copy late sleep forget cancel",
	"copy late sleep forget restore old",
	"late sleep forget recover restore cancel old",
	"copy late sleep recover",
	"late sleep cancel undo",
	"copy late sleep undo",
	"copy late sleep forget cancel tables",
	"copy late sleep forget recover restore tables",
	"copy late sleep recover fast",
	"copy late sleep forget recover restore fast",
	"copy late sleep forget recover restore tables fast",
	"copy late sleep forget cancel tables parts",
	"late sleep forget recover restore cancel tables parts",
	"copy late sleep recover undo tables parts",
	"copy late sleep recover tables setback",
	"copy late sleep forget recover restore tables setback",
	"copy late sleep recover restore tables relapse",
	"copy late sleep forget recover restore tables relapse",
	"copy late sleep recover restore relapse",
	"late sleep restore tables putback",
	"late sleep restore undo tables parts putback",
	"late sleep forget recover restore tables parts putback",
	"sleep recover restore tables",
}

// datedMixes are for format 10. In the last ones, recoveries are also made while the time is fast.
func datedMixes() (dated []string) {
	for _, mix := range mixes {
		if strings.Contains(mix, "tables") && (strings.Contains(mix, "recover") || strings.Contains(mix, "undo")) {
			dated = append(dated, mix+" dates")
		}
	}
	return append(dated, "copy late sleep recover restore tables relapse dates unaware", "copy late sleep forget recover restore undo tables relapse dates unaware")
}

// In fencedMixes, a shard stays closed for a while after a restore or a recovery.
var fencedMixes = []string{
	"late sleep restore tables putback dates fences",
	"late sleep forget recover restore tables putback dates fences",
	"copy late sleep recover restore undo tables parts putback dates fences",
}

func TestRandomFaultsNeverDoubleLoseOrReorder(t *testing.T) {
	for _, mix := range slices.Concat(mixes, datedMixes(), fencedMixes) {
		t.Run(mix, func(t *testing.T) {
			t.Parallel()
			for seed := range *seeds {
				play(seeded{t, seed}, seed, mix)
			}
		})
	}
}

func TestSeedsThatOnceFailed(t *testing.T) {
	// In these, one copy gave a write up on a search's word alone, and another then sent it.
	play(t, 6316, "copy late sleep forget restore old")
	play(t, 8227, "copy sleep old")
	// In these, a fast time hid a write from a search, gave two writes one id, and made a write look young.
	play(t, 493, "copy late sleep forget recover restore tables fast")
	play(t, 4381, "copy late sleep recover fast")
	play(t, 12486, "copy late sleep forget recover restore fast")
	// In these, a restore set the time back. A write was then hidden below its floor, and two writes got one id.
	play(t, 223, "copy late sleep recover tables setback")
	play(t, 5604, "copy late sleep recover tables setback")
	play(t, 15151, "copy late sleep recover tables setback")
	play(t, 19099, "copy late sleep forget recover restore tables setback")
	play(t, 658, "copy late sleep forget recover restore tables setback")
	// In these, the owner could not tell from a floor alone what had dropped its record.
	play(t, 39, "copy late sleep recover restore tables relapse")
	play(t, 57, "copy late sleep forget recover restore tables relapse")
	play(t, 154, "copy late sleep recover restore relapse")
	// In this, the order's check took a later search by the newer copy for that of the copy which sent the write.
	play(t, 936, "copy late sleep forget restore old")
	// In this, a file's first result was saved under a later lineage than it had come in, so no farewell seemed due.
	play(t, 2974, "late sleep restore undo tables parts putback unlinked")
}

type seeded struct {
	testing.TB
	seed uint64
}

func (s seeded) Fatalf(format string, args ...any) {
	s.TB.Fatalf("seed %d: %s", s.seed, fmt.Sprintf(format, args...))
}

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }

// randomKeys take each branch of XXH64.
var randomKeys = []string{"a", "van/7", "parcel/1Z9", "Zürich/包裹/📦", "parcel/1Z999AA10123456784/signature/by-the-recipient-or-a-neighbour-x"}

func (w *world) randomScan() *scan {
	s := w.newScan(pick(w, randomKeys...))
	s.size, s.malformed, s.fails = pick[int64](w, 200, 200, 200, 3000, 200_000), w.chance(4), w.chance(4)
	s.followedUp = len(w.scans)%3 == 0
	for w.parts > 0 && w.chance(w.parts) {
		s.with = append(s.with, pick(w, randomKeys...))
	}
	return s
}

func play(t testing.TB, seed uint64, mix string) *world {
	has := func(fault string) bool { return strings.Contains(mix, fault) }
	w := newWorld(t, seed, 1+int(seed%4))
	w.loss, w.garbling, w.diskErrors = pick(w, 0, 10, 30), pick(w, 0, 0, 10), pick(w, 0, 0, 10)
	w.maxInFlight, w.keep = pick[int64](w, 2, 5, 1000, 1000), 7*day
	if has("late") {
		w.lateness = 30
	}
	if has("forget") {
		w.keep = pick[int64](w, hour, day)
	}
	if has("fast") {
		w.fast = pick(w, 5, 30)
	}
	if has("parts") {
		w.parts, w.hidesParts = pick(w, 10, 50), seed%8 >= 4
	}
	if has("fences") {
		w.fencedFor = pick[int64](w, second, 20*second)
	}
	w.tables, w.dated = has("tables"), has("dates")
	first := w.newDevice(file{})
	if has("old") && w.chance(50) {
		first.queueOldWrites(has("copy"))
	}
	backups := []file{first.copy()}
	if first.open(); slices.ContainsFunc(slices.Collect(maps.Values(backups[0].rows)), func(r row) bool { return r.Stream == "" }) {
		backups = nil // Each copy would draw a stream of its own.
	}
	var cuts []int64
	var restores []func()
	for turn := range 20 + w.rand.IntN(100) {
		if has("unlinked") {
			w.unlinkDice(seed, turn)
		}
		d := pick(w, w.devices...)
		switch x := w.rand.IntN(100); {
		case d.life == nil:
		case x < 25:
			for range pick(w, 1, 1, 1, 2, 5) {
				d.put(w.randomScan())
			}
		case x < 31:
			d.open()
		case x < 37:
			w.offline = !w.offline
		case x < 42 && !slices.ContainsFunc(slices.Collect(maps.Values(d.rows)), func(r row) bool { return r.Stream == "" }):
			backups, cuts = append(backups, d.copy()), append(cuts, w.now)
		case x < 46 && has("copy") && len(backups) > 0:
			if len(w.devices) > 2 || w.chance(50) {
				d.close()
			}
			w.newDevice(pick(w, backups...)).open()
		case x >= 46 && x < 52 && has("sleep"):
			// Ids expire between these times.
			edge := w.window - 10*second + w.rand.Int64N(w.window/7)
			if !has("late") {
				w.quiesce()
			}
			w.sleep(pick(w, 6*second, 29*second, edge, edge, edge-20*second, 20*minute))
		case x == 52 && has("forget"):
			w.sleep(w.keep + pick[int64](w, -minute, minute, hour))
		case x >= 53 && x < 58 && len(w.late) > 0:
			pick(w, w.late...)()
		case x == 58:
			pick(w, w.shards...).downUntil = w.now + pick[int64](w, second, 20*second)
		case x == 59:
			pick(w, w.shards...).fullUntil = w.now + 10*second
		case x == 60:
			w.refuses = pick(w, 0, 0, api.Cause_UNAUTHENTICATED)
			w.readOnly = w.chance(25)
			d.life.token(w.now-hour, w.now+pick[int64](w, 3*second, 7*second, day))
			d.step()
		case x >= 61 && x < 64 && has("cancel") && len(d.rows) > 0:
			if r := d.rows[pick(w, slices.Sorted(maps.Keys(d.rows))...)]; r.Seq != 0 {
				r.scan.cancelled = true
				w.cancel((&entry{Write: r.Write}).item(0), r.Key)
			}
		case x >= 64 && x < 66 && has("restore") && len(cuts) > 0:
			w.restore(pick(w, cuts...))
		case x >= 66 && x < 68 && has("recover") && len(cuts) > 0:
			w.recover(pick(w, w.shards...), pick(w, cuts...))
		case x >= 68 && x < 72 && has("undo"):
			restores = append(restores, w.backUp())
			w.recover(pick(w, w.shards...), w.now-pick[int64](w, second, minute))
		case x >= 72 && x < 76 && len(restores) > 0:
			pick(w, restores...)()
		case x >= 76 && x < 80 && has("setback"):
			cuts = append(cuts, w.now)
			backups = append(backups, d.runAheadAndRestore())
		case x >= 80 && x < 84 && has("relapse"):
			cuts = append(cuts, w.now)
			d.sendTwiceAcrossAStepBack(has("unaware") && w.chance(50))
		case x >= 84 && x < 88 && has("putback"):
			cuts = append(cuts, w.now)
			d.putBackAfterALoss(has("recover") && w.chance(50))
		default:
			w.run(pick[int64](w, 10*millisecond, 20*millisecond, 40*millisecond, 300*millisecond, 2*second))
		}
	}
	w.offline, w.loss, w.garbling, w.diskErrors, w.refuses, w.readOnly = false, 0, 0, 0, 0, false
	w.fast = 0
	w.drain(hour)
	for _, deliver := range w.late {
		deliver()
	}

	// The price: a claim is lost, and a copy of the file looks for its write before that has applied.
	for _, s := range w.scans {
		s.mayDouble = s.mayDouble || w.lostClaims && len(w.devices) > 1 && w.missed[s]
	}
	w.check()
	mayExpire := has("late") || slices.ContainsFunc(w.scans, func(s *scan) bool { return s.cancelled || s.old })
	for _, s := range w.scans {
		for _, result := range s.results {
			// A write is passed only by one that was decided in a history that is gone.
			excused := result.Outcome == "EXPIRED" && mayExpire || result.Cause == "CANCELLED" || w.restores+w.recoveries > 0
			if result.Outcome != "APPLIED" && !s.malformed && result.Cause != "CONDITION_FAILED" && !excused {
				t.Fatalf("%s was given up: %+v", s.name, *result)
			}
		}
	}
	return w
}

// runAheadAndRestore has the shards record ids under a fast time, until a restore drops those and sets the time back.
// It returns a backup of the file from just before the restore, with writes that were queued offline.
func (d *device) runAheadAndRestore() (backup file) {
	cut := d.now
	d.ahead = pick[int64](d.world, 100*second, 3*minute, hour, 30*day)
	for _, d.offline = range []bool{false, true} {
		for range 1 + d.rand.IntN(5) {
			d.put(d.randomScan())
		}
		d.run(pick[int64](d.world, second, 7*second))
	}
	d.ahead, d.offline = 0, false
	d.restore(cut)
	return d.copy()
}

// sendTwiceAcrossAStepBack has a backlog half sent under a fast time, which a restore or a recovery sets back. An older copy of
// the file then sends that backlog. More recoveries and restores follow, at any time, before the newer copy is opened.
func (d *device) sendTwiceAcrossAStepBack(recoversWhileFast bool) {
	w := d.world
	w.offline = true
	for range 2 + w.rand.IntN(8) {
		d.put(w.randomScan())
	}
	w.run(second)
	older, cut := d.copy(), w.now
	w.ahead, w.offline = pick[int64](w, 100*second, 3*minute, hour, 30*day), false
	for queued := len(d.rows); len(d.rows) >= queued && w.now < cut+minute; {
		w.run(10 * millisecond)
	}
	newer := d.copy()
	d.close()
	w.quiesce()
	if recoversWhileFast {
		w.recoverWhileFast(pick(w, w.shards...), w.now)
	}
	if w.ahead = 0; w.chance(70) {
		w.restore(cut)
	} else {
		for _, s := range w.shards {
			w.recover(s, cut)
		}
	}
	cut, d.file = w.now, pick(w, older, older, newer).copy()
	d.open()
	w.run(pick[int64](w, second, 10*second))
	d.close()
	w.quiesce()
	for range 1 + w.rand.IntN(4) {
		if w.sleep(pick[int64](w, second, 5*minute, 2*hour)); w.chance(25) {
			w.restore(w.now)
		} else {
			w.recover(pick(w, w.shards...), pick(w, cut, w.now))
		}
	}
	w.newDevice(newer).open()
}

// putBackAfterALoss has a restore or a recovery undo some writes of a backup of the file. The device goes on, and then gets that backup.
func (d *device) putBackAfterALoss(recovers bool) {
	w := d.world
	work := func(offline bool) {
		if w.offline = offline; w.chance(50) {
			d.open()
		}
		for range 1 + w.rand.IntN(3) {
			d.put(w.randomScan())
		}
		w.run(pick[int64](w, 300*millisecond, 2*second, 10*second))
	}
	cut := w.now
	work(w.chance(70))
	backup := d.copy()
	if work(false); recovers {
		w.recover(pick(w, w.shards...), cut)
	} else {
		w.restore(cut)
	}
	if work(false); w.fencedFor > 0 {
		w.run(w.fencedFor + w.rand.Int64N(2*second))
	}
	d.close()
	w.newDevice(backup).open()
}

// quiesce lets what is on its way arrive, and nothing more leave.
func (w *world) quiesce() {
	offline := w.offline
	w.offline = true
	w.run(w.roundTrip)
	w.offline = offline
}

// queueOldWrites fills a file as 1.0.0 or 1.1.0 would have, and has some of its writes sent since it was saved.
func (d *device) queueOldWrites(copied bool) {
	used := map[*shard]bool{}
	for i := range 1 + d.rand.IntN(6) {
		s, seq := d.randomScan(), d.now-pick[int64](d.world, second, 10*minute, 20*minute)
		write := Write{Stream: fmt.Sprint("van/old", i), Release: Release11}
		// Only a shard's first write had an id.
		switch first := !used[d.shardOf(s.key)]; {
		case d.chance(20):
			write.Stream, write.Release = "", Release10
		case first && d.chance(20):
			write.Seq, write.Client, write.Release = seq, "van/1.0.0", Release10
		case first && d.chance(30):
			write.Seq, write.Floor = seq, seq+1
			d.shardOf(s.key).add(record{client: write.Stream, seq: seq + 1, answer: refusal(api.Cause_CANCELLED)})
		case first && d.chance(50):
			write.Seq = seq
			if !s.malformed && d.chance(50) {
				s.everApplied = true
				d.shardOf(s.key).add(record{client: write.Stream, seq: seq, answer: Answer{Outcome: "APPLIED"}, scan: s})
			}
		case first && copied && d.chance(50) && !s.malformed:
			s.everApplied = true
			d.shardOf(s.key).add(record{client: write.Stream, seq: seq, answer: Answer{Outcome: "APPLIED"}, scan: s})
		}
		used[d.shardOf(s.key)], s.old = true, true
		d.queue(s, write)
	}
}
