package catalog

import "slices"

// IsRehearsal reports whether an operator has told this node that a recovery was only rehearsed.
func (c *Catalog) IsRehearsal(recovery uint64) bool {
	return slices.Contains(c.dispute.Load().Rehearsals, recovery)
}
