package machine

import (
	"encoding/json"
	"testing"
)

// Each pair of histories ends with the same file, which is then told the same by its clock and by the cluster. In one its write was never
// sent, and in the other the file is a backup whose write has applied. So an outbox that sends the one doubles the other.
func TestTwinHistoriesLookTheSame(t *testing.T) {
	// A write is queued by an opening that hears from no node. It is sent, and its claim lost, or else that befalls another stream of its name.
	// All outcomes are then forgotten, and the stream table folds. The put is dated by a clock that may be wrong.
	folded := func(queuedAgo int64) func(w *world, sent bool) file {
		return func(w *world, sent bool) file {
			w.offline = true
			d := w.newDevice(file{}).open()
			key, claims := d.keyApartFromClaims()
			d.scanOffline(key)
			backup := d.copy()
			if w.offline = false; !sent {
				d.close()
				w.shardOf(key).add(record{at: w.now, client: "van/~other", seq: w.now, answer: Answer{Outcome: "APPLIED"}})
			}
			w.run(minute)
			d.close()
			w.recover(claims, 0)
			w.folded = w.now
			w.sleep(100 * day)
			queued := backup.rows[1]
			queued.Since = w.now + skew - queuedAgo
			backup.rows[1] = queued
			return backup
		}
	}
	for name, twins := range map[string]struct {
		history func(w *world, sent bool) file
		outcome string
	}{
		"early-clock-expires-young-write": {folded(100*day + minute), "EXPIRED"},
		"lost-claim-doubles-a-follow-up":  {folded(minute), "APPLIED"},
		"old-outbox-backup": {func(w *world, sent bool) file {
			d, client := w.newDevice(file{}), map[bool]string{true: "van/a", false: "van/other"}[sent]
			d.queue(w.newScan(here), Write{Stream: "van/a", Release: Release11})
			w.shardOf(here).add(record{client: client, seq: w.now, answer: Answer{Outcome: "APPLIED"}}) // It leaves no event.
			w.sleep(w.keep + day)
			return d.copy()
		}, "APPLIED"},
	} {
		t.Run(name, func(t *testing.T) {
			var seen [2]string
			for i, sent := range []bool{false, true} {
				w := newWorld(t, 1, 2)
				w.tables, w.dated = true, true
				f := twins.history(w, sent)
				if applied := len(w.shardOf(f.rows[1].Key).log); applied != 1 {
					t.Fatalf("the write's shard has %d records", applied)
				}
				w.rand = newWorld(t, 2, 2).rand
				d := w.newDevice(f).open()
				w.drain(minute)
				text, _ := json.Marshal([]any{d.life.opening, d.life.events})
				results := w.scans[0].results
				if seen[i] = string(text); results[len(results)-1].Outcome != twins.outcome {
					t.Errorf("the write ended as %+v", *results[len(results)-1])
				}
			}
			if seen[0] != seen[1] {
				t.Errorf("the outbox could tell them apart:\n%s\n%s", seen[0], seen[1])
			}
		})
	}
}
