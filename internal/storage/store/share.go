package store

import "github.com/parcelwise/waybill/internal/base/cores"

// One goroutine saves only so many writes a second, and the node takes no more than that for long. So a checkpoint that lags
// hands its tables over to others, one by one. Each reads the rest of the tape for itself, and none waits for another until the end.
// That costs up to a third more in all, so a checkpoint that keeps pace does not do it. journal/direct-coding.md has the numbers.

// These are the lags at which the completion records go, and then the heads. The event file stays, with the long log's work.
// A checkpoint that ends with a smaller lag still ends before the next is due.
const recordsLag, rowsLag = 0.2, farBehind

// shareIfBehind is called between two slots, with the shards that are left.
func (b *batch) shareIfBehind(work *tapeWork, shards []uint32) {
	var part batchParts
	lag, simulation := work.plan.lag(float64(b.done)/work.plan.size), work.plan.store.simulation
	if simulation != nil {
		lag = simulation.lag()
	}
	switch {
	case lag < recordsLag || simulation == nil && cores.Count() < 2:
		return
	case b.parts.records && b.needsKeys():
		b.parts.records, part.records = false, true
	case b.parts.rows && b.parts.file && lag >= rowsLag:
		b.parts.rows, part.rows = false, true
	default:
		return
	}
	helper, ended := b.newBatch(part, b.decoded), make(chan struct{})
	helper.done = b.done
	var (
		added []*segment
		err   error
	)
	help := func() {
		defer close(ended)
		helper.addTape(work, shards)
		added, err = helper.end()
	}
	if simulation != nil {
		help()
	} else {
		go help()
	}
	b.helpers = append(b.helpers, func() ([]*segment, error) {
		<-ended
		return added, err
	})
}
