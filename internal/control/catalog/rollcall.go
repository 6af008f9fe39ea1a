package catalog

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// Absence is how long a node has been silent, and for how much of that time it has been waited for.
type Absence struct {
	Silent, Waited time.Duration
}

// Absences has the silent nodes. It is nil if the teller does not keep watch.
type Absences map[cluster.NodeID]Absence

// TellAbsences has this node's answers to CallRoll include what the function returns, from format 9 on.
func (c *Catalog) TellAbsences(absences func() Absences) { c.absences.Store(&absences) }

func (c *Catalog) absencesToTell(s *State) *Absences {
	if absences := c.absences.Load(); absences != nil && s.Formats.Uses(cluster.Format9) {
		return new((*absences)())
	}
	return nil
}

// CallRoll returns the nodes that answer, each with the absences that it tells of.
// It needs no working catalog, and costs a node far less than a survey does.
func (c *Catalog) CallRoll(ctx context.Context, m *cluster.Map) map[cluster.NodeID]Absences {
	present := map[cluster.NodeID]Absences{}
	var mu sync.Mutex
	survey.Ask(ctx, m, func(ctx context.Context, n cluster.Node) {
		if h, err := c.greet(ctx, n.ClientAddr); err == nil && h.Cluster == m.ID && h.Name == n.Name {
			mu.Lock()
			defer mu.Unlock()
			present[n.ID] = *cmp.Or(h.Absences, new(Absences))
		}
	})
	return present
}
