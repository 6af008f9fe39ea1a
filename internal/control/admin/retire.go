package admin

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/catalog"
)

// A cluster that another is to replace is retired. That is in each node's map, so unlike a stop it outlasts a restart.

// RetireRequest closes a cluster to clients, or opens it again.
type RetireRequest struct {
	// Cluster guards against a wrong address, which may well be the successor's.
	Cluster string `json:"cluster"`
	Retired bool   `json:"retired"`
}

// Uptake says which nodes have yet to act on a revision of the map.
type Uptake struct {
	// Behind have an earlier one, and Busy have calls in progress.
	Silent, Behind, Busy []string
}

func (h *handler) retire(r *http.Request) (any, error) {
	var req RetireRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	return h.edit(r, func(s *catalog.State) error {
		if req.Cluster != s.ID {
			return refuse(http.StatusConflict, "this is cluster %s, and not %s", s.ID, req.Cluster)
		}
		s.Retired = req.Retired
		return nil
	})
}

// retireNode closes only this node, and needs no catalog.
func (h *handler) retireNode(r *http.Request) (any, error) {
	var req RetireRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	if id := h.catalog.State().ID; req.Cluster != id {
		return nil, refuse(http.StatusConflict, "this is cluster %s, and not %s", id, req.Cluster)
	}
	h.catalog.Hold()
	return struct{}{}, nil
}

func (h *handler) uptake(r *http.Request) (any, error) {
	state, seen, err := h.lookSince(r)
	if err != nil {
		return nil, err
	}
	revision, _ := revisionIn(r)
	return Uptake{
		Silent: nodesWhere(state, seen, func(report cluster.Report) bool { return report.Node == 0 }),
		Behind: nodesWhere(state, seen, func(report cluster.Report) bool { return report.Node != 0 && report.Revision < revision }),
		Busy:   nodesWhere(state, seen, func(report cluster.Report) bool { return report.Node != 0 && !report.Idle }),
	}, nil
}

// Retire returns once no node acknowledges anything more. If the request opens the cluster again, it returns once they know.
func (c *Client) Retire(ctx context.Context, req RetireRequest) error {
	var edited Edited
	if err := c.submit(ctx, "POST", "retire", req, &edited); err != nil {
		return err
	}
	return watch(ctx, c, fmt.Sprint("uptake?revision=", edited.Revision), func(u Uptake) (string, bool, error) {
		waiting := u.Behind
		if req.Retired {
			waiting = slices.Concat(waiting, u.Busy)
		}
		switch {
		case len(waiting) > 0:
			slices.Sort(waiting)
			return "waiting for " + strings.Join(slices.Compact(waiting), ", "), false, nil
		case req.Retired && len(u.Silent) > 0:
			return "", false, final{fmt.Errorf("the nodes that answer serve no more, but there is no word from %s. "+
				"See that those are stopped, or run this again when they are back", strings.Join(u.Silent, ", "))}
		}
		return "", true, nil
	})
}

// SaysRetired asks the node at HOST:PORT whether it is ready, which it tells anyone. Its certificate
// goes unchecked: no token is sent, and whoever could forge the answer could as well keep silent.
func SaysRetired(ctx context.Context, addr string) bool {
	transport := http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
	return slices.ContainsFunc([]string{"https://", "http://"}, func(scheme string) bool {
		ctx, cancel := context.WithTimeout(ctx, timeout.Longest)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, "GET", scheme+addr+"/readyz", nil)
		if err != nil {
			return false
		}
		response, err := transport.RoundTrip(request)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.Header.Get(cluster.RetiredHeader) != ""
	})
}
