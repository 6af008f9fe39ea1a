package server

import (
	"net/http"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A request's headers may say which nodes it is meant for. They are headers and not fields, as older nodes
// ignore an unknown header and refuse an unknown field.

// behindClient returns a refusal if a request names a recovery that this node lacks. The node may be one of the old
// machines which that recovery gave up. It is enough to check here, as nodes of two lineages exchange no packet.
// The refusal has no time and no lineage, so that the client makes no ids from them.
func (s *Server) behindClient(r *http.Request) *api.Response {
	if named := r.Header.Get(api.LineageHeader); named == "" || s.lacks == nil || !s.lacks(named) {
		return nil
	}
	return api.Refusal(api.Cause_NOT_SERVING, "this node lacks a forced recovery that the client has seen: use another. "+
		"If the operator has since given up the recovered history, restart the client").Response()
}

// isStranger reports whether a request comes from the client of an unrelated cluster, which should not take this one for a restored one.
func (s *Server) isStranger(r *http.Request) bool {
	if s.unrelated == nil {
		return false
	}
	// A lineage with a recovery leaves a restored cluster in doubt, as it may be that of another restore of the same backup.
	// A client that has followed such a restore, or has begun on one, still knows the cluster that was backed up.
	isUnrelated := func(id string) bool { return id == "" || s.unrelated(cluster.FirstLineage(id).String()) }
	known, source, _ := strings.Cut(r.Header.Get(api.KnownHeader), "/")
	if source != "" && s.isLater != nil && s.isLater(source) {
		return false
	}
	first, restored, _ := strings.Cut(known, "+")
	// This restore is older than the one that the client has followed, and has not replaced that. So it was given up.
	if restored != "" && first != s.backend.Cluster() && s.isEarlier != nil && s.isEarlier(source) && isUnrelated(restored) {
		return true
	}
	return s.unrelated(r.Header.Get(api.LineageHeader)) || first != "" && isUnrelated(first) && isUnrelated(restored)
}

// sourceFor returns what a request's client lacks to tell a later restore than this cluster from an earlier one, or "".
func (s *Server) sourceFor(r *http.Request) string {
	if s.source == nil {
		return ""
	}
	_, known, _ := strings.Cut(r.Header.Get(api.KnownHeader), "/")
	return cluster.RenewedSource(known, s.source())
}

// listsAddresses reports whether a request gives its client's addresses, and each of them is that of a node in the map.
func (s *Server) listsAddresses(r *http.Request) bool {
	given := r.Header.Get(api.AddressesHeader)
	if given == "" {
		return false
	}
	nodes := s.backend.Map(false).GetNodes()
	for addr := range strings.SplitSeq(given, ",") {
		if !slices.ContainsFunc(nodes, func(n *api.NodeAddress) bool { return n.Address == addr }) {
			return false
		}
	}
	return true
}
