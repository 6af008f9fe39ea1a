package session

// recognize reports whether d has reached a node of the client's cluster. An address may have
// gone to another cluster since the client learnt it, and a write that landed there would be lost.
//
// The first node to answer says which cluster that is, until another has taken its place, as after a restore.
func (s *Session) recognize(d *Dial) bool {
	m := &s.cluster
	d.node.cluster = d.Cluster
	switch {
	case d.Cluster == "":
		return true
	case m.id == "" || d.Cluster == m.id:
	case m.hasGoneTo(d.Cluster, d.Unrelated):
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
	// The cluster is there, so what was found before is no sign that it has gone.
	for _, n := range m.nodes {
		n.cluster = m.id
	}
	return true
}

// hasGoneTo reports whether most of the addresses that the program gave lead to a cluster. That is the operator's word
// if they are gateways or other names. A node's own address may only have been reused, so then most nodes must have gone too.
// Each of the other addresses must have failed since the client's own cluster last answered. A cluster that was not restored from that one needs them all.
func (m *clusterMap) hasGoneTo(cluster string, unrelated bool) bool {
	var seeds, goneSeeds, goneNames, listed, goneListed int
	count := func(total *int, counts bool) {
		if counts {
			*total++
		}
	}
	for _, n := range m.nodes {
		if n.seed && n.cluster == m.id {
			return false
		}
		gone := n.cluster == cluster
		count(&seeds, n.seed)
		count(&goneSeeds, n.seed && gone)
		count(&goneNames, n.seed && gone && !n.wasListed)
		count(&listed, n.listed)
		count(&goneListed, n.listed && gone)
	}
	if unrelated && goneSeeds < seeds {
		return false
	}
	return 2*goneNames > seeds || 2*goneSeeds > seeds && 2*goneListed > listed
}
