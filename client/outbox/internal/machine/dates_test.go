package machine

import (
	"fmt"
	"slices"
	"testing"
	"time"

	basics "github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/once"
)

// dates keeps a real map beside the model, so that the nodes' own rule says where a floor falls to.
type dates struct {
	// dated is set if the cluster has format 10.
	dated  bool
	layout basics.Map
	// names has the map's name for each of the model's lineages that has ended.
	names map[string]basics.LineageName
}

func newDates(shards int) dates {
	return dates{layout: basics.Map{ID: "0", Generations: make([]uint64, shards)}, names: map[string]basics.LineageName{}}
}

// extend ends the present lineage, and returns the step that begins the next.
func (c *cluster) extend(generation uint64) basics.Recovery {
	c.names[c.lineage()] = c.layout.LineageName()
	return basics.Recovery{ID: uint64(len(c.names)), Generation: generation + 1}
}

func (c *cluster) noteRecovery(s *shard) {
	step := c.extend(max(slices.Max(c.layout.Generations), basics.GenerationAt(uint64(c.now))))
	step.At = uint64(c.now)
	c.layout.Generations = slices.Clone(c.layout.Generations)
	c.layout.Generations[slices.Index(c.shards, s)] = step.Generation
	c.layout.Extend(step, nil)
}

func (c *cluster) noteRestore(source basics.Map) {
	step := c.extend(slices.Max(source.Generations))
	c.layout = basics.Map{
		ID: fmt.Sprint(step.ID), Generations: slices.Repeat([]uint64{step.Generation}, len(c.shards)), Recoveries: []basics.Recovery{step},
		Restore: &basics.Restore{Source: source.ID, First: step.Generation, Last: step.Generation, Fence: uint64(c.now), Past: source.Past()},
	}
}

// searchFromDates is searchFrom in format 10.
func (c *cluster) searchFromDates(s *shard, id Item) int64 {
	var origins once.Origins
	origins.Use(&c.layout)
	policy := once.Policy{Window: time.Duration(c.window) * time.Microsecond}
	from, before := origins.Unclaimed(id.Client, uint64(id.Seq), c.names[id.Lineage], uint64(c.now), policy)
	if from > uint64(id.Seq) || from >= before || s.latest[id.Client] >= id.Seq {
		return id.Seq + 1
	}
	return int64(from)
}

// recoverWhileFast is a recovery that is made before anybody has seen that the time is fast.
func (w *world) recoverWhileFast(s *shard, at int64) {
	w.now += w.ahead
	w.recover(s, at+w.ahead)
	w.now -= w.ahead
}

// inBothFormats holds that a story goes wrong without the dates, so that it tests them.
func inBothFormats(t *testing.T, shards int, goesWrong func(w *world, d *device) bool) {
	for _, dated := range []bool{false, true} {
		w := newWorld(t, 1, shards)
		w.tables, w.dated = true, dated
		if wrong := goesWrong(w, w.newDevice(file{}).open()); wrong == dated {
			t.Errorf("with dates: %t, and gone wrong: %t", dated, wrong)
		}
	}
}

// A recovery drops a device's last write while it has a backlog offline, and another disaster follows. All clocks are right.
func TestTwoDisastersExpireNoBacklog(t *testing.T) {
	for name, next := range map[string]func(w *world){
		"recovery": func(w *world) { w.recover(w.shards[0], w.now) },
		"restore":  func(w *world) { w.restore(w.now) },
	} {
		t.Run(name, func(t *testing.T) {
			inBothFormats(t, 1, func(w *world, d *device) bool {
				d.scan(here)
				w.run(200 * millisecond)
				cut := w.now
				d.scan(here)
				w.run(200 * millisecond)
				w.sleep(6 * second)
				d.scanOffline(here, here, here)
				d.close()
				w.recover(w.shards[0], cut)
				w.sleep(5 * minute)
				next(w)
				d.open().drain(minute)
				w.check()
				return len(w.expiredUnsent()) > 0
			})
		})
	}
}

// Each story drops a floor from a fast time. A copy of the file sends the write below it, and its claim is lost.
func TestThreeDisastersHideNoSentWrite(t *testing.T) {
	for name, story := range map[string]struct{ before, whileFast, after func(w *world, home *shard) }{
		"the floor's lineage has a recovery, and a restore comes last": {
			before: func(w *world, home *shard) { w.recover(home, w.now) },
			after:  func(w *world, _ *shard) { w.restore(w.now) },
		},
		"a recovery is made while the time is fast": {
			whileFast: func(w *world, home *shard) { w.recoverWhileFast(home, w.now) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBothFormats(t, 2, func(w *world, d *device) bool {
				key, claims := d.keyApartFromClaims()
				home := w.shardOf(key)
				take := func(step func(*world, *shard)) {
					if step != nil {
						step(w, home)
					}
				}
				take(story.before)
				w.sleep(5 * minute)
				cut := w.now
				w.ahead = hour
				d.scan(key)
				w.drain(minute)
				w.sleep(6 * second)
				d.scanOffline(key)
				backup := d.copy()
				d.close()
				take(story.whileFast)
				w.ahead = 0
				w.recover(home, cut)
				d.open().drain(minute)
				d.close()
				w.sleep(5 * minute)
				w.recover(claims, cut)
				w.sleep(2 * hour)
				take(story.after)
				w.newDevice(backup).open().drain(hour)
				return home.timesApplied(w.scans[1]) != 1
			})
		})
	}
}

func (s *shard) timesApplied(w *scan) (count int) {
	for _, r := range s.log {
		if r.scan == w {
			count++
		}
	}
	return count
}
