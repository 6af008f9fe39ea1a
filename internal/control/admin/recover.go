package admin

import (
	"net/http"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
)

// RecoverRequest names the shards that a forced recovery gives up as they are.
type RecoverRequest struct {
	Answers
	// Generations has the one in which each was found lost. If it has another by now, somebody else is at work.
	Generations map[uint32]uint64 `json:"generations"`
}

// Answers has the run of each node that has said what it holds, and the lineage of their map.
type Answers struct {
	Lineage string                           `json:"lineage"`
	Runs    map[cluster.NodeID]cluster.RunID `json:"runs"`
}

func (h *handler) recover(r *http.Request) (any, error) {
	var req RecoverRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	_, seen := h.look()
	var issued Issued
	_, err := h.catalog.Edit(r.Context(), func(s *catalog.State) error {
		if s.Restoring() {
			return refuse(http.StatusConflict, "the cluster is being restored: run `waybill restore` again")
		}
		var shards []uint32
		for shard, generation := range req.Generations {
			if int(shard) >= s.Shards || s.Generation(shard) != generation {
				return refuse(http.StatusServiceUnavailable, "shard %d has changed meanwhile", shard)
			}
			shards = append(shards, shard)
		}
		issued.Generation = s.NewGeneration(shards, cluster.GenerationAt(seen.Now()))
		if len(shards) == 0 || req.Lineage != s.LineageName().String() || !s.Recover(req.Runs, seen.Now()) {
			return refuse(http.StatusServiceUnavailable, "a recovery needs every node's answer under the present map")
		}
		return nil
	})
	return issued, err
}
