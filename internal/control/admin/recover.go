package admin

import (
	"net/http"

	"github.com/parcelwise/waybill/internal/control/catalog"
)

// RecoverRequest names the shards that a forced recovery gives up as they are.
type RecoverRequest struct {
	Cluster string `json:"cluster"`
	// Generations has the one in which each was found lost. If it has another by now, somebody else is at work.
	Generations map[uint32]uint64 `json:"generations"`
}

func (h *handler) recover(r *http.Request) (any, error) {
	var req RecoverRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	var issued Issued
	_, err := h.catalog.Edit(r.Context(), func(s *catalog.State) error {
		if req.Cluster != s.ID || s.Restoring() {
			return refuse(http.StatusConflict, "the cluster is being restored: run `waybill restore` again")
		}
		var shards []uint32
		for shard, generation := range req.Generations {
			if int(shard) >= s.Shards || s.Generation(shard) != generation {
				return refuse(http.StatusServiceUnavailable, "shard %d has changed meanwhile", shard)
			}
			shards = append(shards, shard)
		}
		issued.Generation = s.NewGeneration(shards, 0)
		return nil
	})
	return issued, err
}
