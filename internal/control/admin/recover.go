package admin

import (
	"net/http"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/engine/clock"
	"github.com/parcelwise/waybill/internal/engine/once"
)

// RecoverRequest names the shards that a forced recovery gives up as they are.
type RecoverRequest struct {
	Answers
	// Generations has the one in which each was found lost. If it has another by now, somebody else is at work.
	Generations map[uint32]uint64 `json:"generations"`
	// Unmeasured says that only wall clocks tell some survivor for how long it was away.
	Unmeasured bool `json:"unmeasured,omitempty"`
}

// Answers has the run of each node that has said what it holds, and the lineage of their map.
type Answers struct {
	Lineage string                           `json:"lineage"`
	Runs    map[cluster.NodeID]cluster.RunID `json:"runs"`
	// Away has the nodes that only wall clocks tell for how long they were.
	Away map[cluster.NodeID]bool `json:"-"`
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
		if len(shards) == 0 || req.Lineage != s.LineageName().String() || !s.Recover(req.Runs) {
			return refuse(http.StatusServiceUnavailable, "a recovery needs every node's answer under the present map")
		}
		if req.Unmeasured {
			if seen.Now() == 0 {
				return refuse(http.StatusServiceUnavailable, "no node knows the time")
			}
			lead := uint64(clock.Lead(len(s.Nodes)).Microseconds())
			s.AddUnmeasured(issued.Generation, once.Policy{Window: s.Window}.FenceAt(seen.Now()+lead))
		}
		return nil
	})
	return issued, err
}
