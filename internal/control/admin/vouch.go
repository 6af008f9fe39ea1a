package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/parcelwise/waybill/internal/control/catalog"
)

// VouchRequest has an operator's word for how far the time that a restore or a recovery lost was ahead of the cluster's.
type VouchRequest struct {
	WasAhead *time.Duration `json:"was_ahead"`
}

func (h *handler) vouch(r *http.Request) (any, error) {
	var req VouchRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	if req.WasAhead == nil || *req.WasAhead < 0 {
		return nil, refuse(http.StatusBadRequest, "was_ahead must be 0 or more")
	}
	return h.edit(r, func(s *catalog.State) error {
		if s.Restoring() {
			return refuse(http.StatusConflict, "the cluster is being restored: give --was-ahead to `waybill restore`")
		}
		s.Vouch(*req.WasAhead)
		return nil
	})
}

// Vouch lets ids without a lineage in again.
func (c *Client) Vouch(ctx context.Context, req VouchRequest) error {
	return c.submit(ctx, "POST", "shards/fence", req, new(Edited))
}
