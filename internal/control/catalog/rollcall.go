package catalog

import (
	"cmp"
	"context"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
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

// CallRoll fails unless a node answers, and returns the absences that it tells of.
// It needs no working catalog, and costs the node far less than a report does.
func (c *Catalog) CallRoll(ctx context.Context, node cluster.Node) (Absences, error) {
	h, err := c.greet(ctx, node.ClientAddr)
	if err == nil && (h.Cluster != c.State().ID || h.Name != node.Name) {
		err = errStranger
	}
	return *cmp.Or(h.Absences, new(Absences)), err
}
