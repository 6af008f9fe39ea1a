package catalog

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"
)

// MaxSuspension bounds how long a drill can take the catalog down.
const MaxSuspension = time.Hour

func (s *seat) suspended() bool {
	until := s.suspendedUntil.Load()
	return until != nil && time.Now().Before(*until)
}

func (s *seat) serveSuspend(w http.ResponseWriter, r *http.Request) {
	d, err := time.ParseDuration(r.FormValue("for"))
	if err != nil || d < 0 || d > MaxSuspension {
		http.Error(w, fmt.Sprintf("for: want a duration from 0 to %v", MaxSuspension), http.StatusBadRequest)
		return
	}
	if state := s.c.State(); state == nil || state.ID != r.FormValue("cluster") {
		http.Error(w, "this node is not of that cluster", http.StatusConflict)
		return
	}
	s.suspendedUntil.Store(new(time.Now().Add(d)))
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// Suspend takes the catalog down for d, as a drill, by stopping the member on
// every seated node. Zero brings it back, and so does restarting those nodes.
func (c *Catalog) Suspend(ctx context.Context, d time.Duration) error {
	state := c.State()
	var errs []error
	for _, id := range state.Seats {
		node, _ := state.Node(id)
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		if _, err := c.call(ctx, http.MethodPost, node.ClientAddr, "/catalog/suspend?cluster="+state.ID+"&for="+d.String()); err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", node.Name, err))
		}
		cancel()
	}
	return errors.Join(errs...)
}
