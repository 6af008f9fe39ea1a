package balancer

import (
	"slices"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
)

// absence is the silence of one node.
type absence struct {
	// since is when it began, and waitFrom when the wait for the node last did.
	since, waitFrom time.Time
}

// absences times the silent nodes. It outlasts a spell in office: see standby.go.
type absences struct {
	mu sync.Mutex
	// of is nil until the first look, and again once the node has lost its seat.
	of map[cluster.NodeID]absence
}

// note starts the wait for a silent node afresh when another returns that was away for at least half as long.
// They may well have had one cause, such as a zone's power, and then the rest are about to follow. Their replicas would
// otherwise all be given to the first that is back. A node that comes and goes can't put a replacement off for long.
func (t *absences) note(now time.Time, nodes []cluster.Node, answered func(cluster.NodeID) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var longestEnded time.Duration
	for id, a := range t.of {
		if answered(id) {
			longestEnded = max(longestEnded, now.Sub(a.since))
		}
	}
	absent := map[cluster.NodeID]absence{}
	for _, n := range nodes {
		a, was := t.of[n.ID]
		switch {
		case answered(n.ID):
			continue
		case !was:
			a = absence{since: now, waitFrom: now}
		case longestEnded > 0 && 2*longestEnded >= now.Sub(a.since):
			a.waitFrom = now
		}
		absent[n.ID] = a
	}
	t.of = absent
}

// noteRoll takes the answers to a roll call. At its first look, the node takes over the waits of the other seated nodes.
// It takes the shortest, as one of them may have been cut off for long from a node that has only just fallen silent.
func (t *absences) noteRoll(now time.Time, nodes []cluster.Node, present map[cluster.NodeID]catalog.Absences) {
	t.mu.Lock()
	if t.of == nil {
		t.of = map[cluster.NodeID]absence{}
		for _, n := range nodes {
			var silent, waited []time.Duration
			for _, told := range present {
				if told != nil {
					silent, waited = append(silent, told[n.ID].Silent), append(waited, told[n.ID].Waited)
				}
			}
			if len(silent) > 0 && slices.Min(silent) > 0 {
				t.of[n.ID] = absence{since: now.Add(-slices.Min(silent)), waitFrom: now.Add(-slices.Min(waited))}
			}
		}
	}
	t.mu.Unlock()
	t.note(now, nodes, func(id cluster.NodeID) bool {
		_, answered := present[id]
		return answered
	})
}

// tell returns what another seated node needs for its first look.
func (t *absences) tell(now time.Time) catalog.Absences {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.of == nil {
		return nil
	}
	told := catalog.Absences{}
	for id, a := range t.of {
		told[id] = catalog.Absence{Silent: now.Sub(a.since), Waited: now.Sub(a.waitFrom)}
	}
	return told
}

func (t *absences) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.of = nil
}

// silence reports whether a node is silent, and whether it has been waited for long enough.
func (j *judge) silence(now time.Time, id cluster.NodeID) (silent, overdue bool) {
	j.absent.mu.Lock()
	defer j.absent.mu.Unlock()
	a, silent := j.absent.of[id]
	return silent, silent && now.Sub(a.waitFrom) >= j.cfg.ReplaceAfter
}
