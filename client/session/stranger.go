package session

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"regexp"
	"strings"

	"github.com/parcelwise/waybill/api"
)

var clusterText = regexp.MustCompile(`^[\w-]{1,64}(\+[\w-]{1,64})?(/[\w-]{1,64})?$`)

// NamesCluster reports whether text is a cluster's id, or the ids of a cluster and of a restore of it with a plus sign between them.
// If either was restored, a slash and what was last told in api.SourceHeader may follow.
func NamesCluster(text string) bool { return clusterText.MatchString(text) }

// Cluster returns a text that NamesCluster takes, or "".
func (s *Session) Cluster() string {
	text := s.cluster.id
	if s.cluster.first != text {
		text = s.cluster.first + "+" + text
	}
	if !NamesCluster(text) { // A gateway may tell any name.
		return ""
	}
	if whole := text + "/" + s.cluster.source; NamesCluster(whole) {
		return whole
	}
	return text
}

// keepTo starts a session as if the cluster that text names had just answered. Nodes are asked whether they have
// replaced the first of two, since a second restore of one backup may not know of the other.
func (s *Session) keepTo(text string) {
	text, s.cluster.source, _ = strings.Cut(text, "/")
	if first, restored, _ := strings.Cut(text, "+"); first != "" {
		s.cluster.take(first)
		s.cluster.take(cmp.Or(restored, first))
		s.cluster.unheard = true
		// That is the first cluster's lineage before any recovery.
		s.links.lineage = base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, api.HashOf(first)|1))
	}
}

// recognize reports whether d has reached a node of the client's cluster. An address may have
// gone to another cluster since the client learnt it, and a write that landed there would be lost.
//
// Unless the program has named that cluster, the first node to answer does. Only a restore of it can take its place.
func (s *Session) recognize(d *Dial) bool {
	m := &s.cluster
	d.node.cluster = d.Cluster
	switch {
	case d.Cluster == "":
		return true
	case m.id == "" || d.Cluster == m.id:
	case !d.Unrelated && m.hasGoneTo(d.Cluster):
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
	m.take(d.Cluster)
	m.source = cmp.Or(d.Source, m.source)
	return true
}

// take notes that the client's cluster is there, so what was found before is no sign that it has gone.
func (m *clusterMap) take(id string) {
	m.id, m.first, m.unheard = id, cmp.Or(m.first, id), false
	for _, n := range m.nodes {
		n.cluster = id
	}
}

// hasGoneTo reports whether most of the addresses that the program gave lead to a cluster. That is the operator's word
// if they are gateways or other names. A node's own address may only have been reused, so then most nodes must have gone too.
// Each of the other addresses must have failed since the client's own cluster last answered.
func (m *clusterMap) hasGoneTo(cluster string) bool {
	var seeds, goneSeeds, goneNames, listed, goneListed int
	count := func(total *int, counts bool) {
		if counts {
			*total++
		}
	}
	// A restore may have fewer nodes, so dead addresses have no say at a client's start. The way back needs them.
	deadCount := !m.unheard || cluster == m.first
	for _, n := range m.nodes {
		if n.seed && n.cluster == m.id {
			return false
		}
		gone := n.cluster == cluster
		count(&seeds, n.seed && (deadCount || n.cluster != ""))
		count(&goneSeeds, n.seed && gone)
		count(&goneNames, n.seed && gone && !n.wasListed)
		count(&listed, n.listed)
		count(&goneListed, n.listed && gone)
	}
	return 2*goneNames > seeds || 2*goneSeeds > seeds && 2*goneListed > listed
}
