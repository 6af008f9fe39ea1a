package machine

import (
	"slices"
	"testing"
)

// A write has ended behind a backlog that one farewell can't list. The older copy must give up that write, and none of the backlog.
func TestAFarewellCoversALongBacklog(t *testing.T) {
	for _, backlog := range []int{maxItems - 2, maxItems - 1, maxItems, maxItems + 1, 2*maxItems + 100} {
		w := newWorld(t, 1, 2)
		w.tables = true
		d := w.newDevice(file{}).open()
		stuck, claims := d.keyApartFromClaims()
		sound := map[string]string{here: there, there: here}[stuck]
		d.scanOffline(append(slices.Repeat([]string{stuck}, backlog), sound)...)
		backup := d.copy()
		w.shardOf(stuck).downUntil = w.now + hour
		w.run(10 * second)
		w.restore(0)
		first := len(w.lives)
		d.open().scan(sound)
		w.run(2 * second)
		d.close()
		older := w.newDevice(backup).open()
		w.run(2 * second)
		if backlog == maxItems {
			w.lives[first].opening.About = "One farewell can't list a backlog, so a second goes on from it. The older copy gives up only the write behind that backlog."
			saveTranscript(t, "farewell-continued", w.lives[first:])
		}
		w.shardOf(stuck).downUntil = 0
		older.open().drain(hour)
		w.check()
		if undone := w.scans[backlog]; len(undone.results) != 2 || claims.timesApplied(undone) > 0 || len(w.expiredUnsent()) > 0 {
			t.Errorf("behind %d writes, the undone one applied %d times, and %d unsent ones expired", backlog, claims.timesApplied(undone), len(w.expiredUnsent()))
		}
	}
}
