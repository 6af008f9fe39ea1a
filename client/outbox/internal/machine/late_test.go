package machine

import "testing"

// The other random test has no lane that is long enough to be late.
func TestLateLanesNeverDoubleLoseOrReorder(t *testing.T) {
	for seed := range uint64(100) {
		w := newWorld(seeded{t, seed}, seed, 8)
		w.maxInFlight, w.loss = pick[int64](w, 5, 40, 1000), pick(w, 0, 10)
		d := w.newDevice(file{}).open()
		for range 12 {
			d.slowKeys = randomKeys[:w.rand.IntN(len(randomKeys))]
			for range pick(w, 3, 200) {
				d.waiting = append(d.waiting, waitingPut{w.newScan(pick(w, randomKeys...)), w.now})
			}
			d.step()
			if w.run(w.rand.Int64N(2 * second)); w.chance(10) {
				d.open()
			}
		}
		w.drain(hour)
		w.check()
	}
}
