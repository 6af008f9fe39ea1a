package admin

import (
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
)

const on, off = "on", "off"

// setTrust changes cluster.TrustDisks. To turn it on may take two requests, the first of which is told to try again.
func (h *handler) setTrust(r *http.Request, value string) (any, error) {
	if value == off {
		state, err := h.catalog.Edit(r.Context(), func(s *catalog.State) error {
			s.Trust.On = false
			return nil
		})
		if err != nil || state.Trust.Announced == 0 {
			return Edited{}, err // No node has anything to learn.
		}
		return Edited{state.Revision}, nil
	}
	if value != on {
		return nil, refuse(http.StatusBadRequest, "%s can't be %q: want on or off", cluster.TrustDisks, value)
	}
	_, seen := h.lookAnew()
	state, err := h.catalog.Edit(r.Context(), func(s *catalog.State) error {
		next, err := s.NextTrust(seen.Reports)
		switch {
		case errors.Is(err, cluster.ErrTrustPending):
			return refuse(http.StatusServiceUnavailable, "%v", err)
		case err != nil:
			return refuse(http.StatusConflict, "%v", err)
		}
		s.Trust = next
		return nil
	})
	if err != nil {
		return nil, err
	}
	if !state.Trust.On {
		return nil, refuse(http.StatusServiceUnavailable, "%v", cluster.ErrTrustPending)
	}
	return Edited{state.Revision}, nil
}

// checkSilent fails if the request turns cluster.TrustDisks off, and some nodes may still act on it.
func (req SetRequest) checkSilent(edited Edited, silent []string) error {
	if req.Name != cluster.TrustDisks || req.Value != off || edited.Revision == 0 || len(silent) == 0 {
		return nil
	}
	return final{fmt.Errorf("%s is off in the catalog, but may still be on at %s. Put no disk back yet. "+
		"Start those nodes, or wipe their disks and remove them, and then run this again", cluster.TrustDisks, strings.Join(silent, ", "))}
}
