package catalog

// Hold closes this node to clients, for a cluster that is to be retired while its catalog is down. It lasts
// until the map changes, since the cluster can then be retired for good, or until the process ends.
func (c *Catalog) Hold() {
	c.heldAt.Store(c.Map().Revision)
	c.signalChange()
}

// Held reports whether Hold is in force.
func (c *Catalog) Held() bool {
	at := c.heldAt.Load()
	return at != 0 && at == c.Map().Revision
}
