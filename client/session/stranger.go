package session

// recognize reports whether d has reached a node of the client's cluster. An address may have
// gone to another cluster since the client learnt it, and a write that landed there would be lost.
//
// The first node to answer says which cluster that is. It changes only when most of the addresses that the program
// gave lead to one other, as they do after a restore: that is the operator's word, where one reused machine is not.
func (s *Session) recognize(d *Dial) bool {
	m := &s.cluster
	d.node.cluster = d.Cluster
	switch {
	case d.Cluster == "" || d.Cluster == m.id:
		return true
	case m.id == "":
	case m.mostSeedsAreOf(d.Cluster):
		s.links.cancelDials()
		for len(s.links.open) > 0 {
			s.closeLink(s.links.open[0])
		}
		clear(m.terms)
		s.stamper.doubted = true
		s.refreshWithin(refreshAfterHints)
	default:
		return false
	}
	m.id = d.Cluster
	return true
}

func (m *clusterMap) mostSeedsAreOf(cluster string) bool {
	lead := 0
	for _, n := range m.nodes {
		if n.seed && n.cluster == cluster {
			lead++
		} else if n.seed {
			lead--
		}
	}
	return lead > 0
}
