package admin

import (
	"math"
	"net/http"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// maxMovesListed keeps an Overview small when a whole zone is drained.
const maxMovesListed = 12

// Overview is all that the console draws, from one survey. It is asked for every
// second, so it spends a few bytes on a shard and leaves the catalog alone.
type Overview struct {
	Nodes []Node `json:"nodes"`
	// Traffic lacks the nodes that did not answer.
	Traffic       map[cluster.NodeID]cluster.Traffic `json:"traffic"`
	LatencyBounds []float64                          `json:"latency_bounds"`

	FollowUps cluster.FollowUps `json:"follow_ups"`

	// These are by shard. Health has one letter for each.
	Owners []cluster.NodeID `json:"owners"`
	Loads  []float64        `json:"loads"`
	Health string           `json:"health"`

	// Moves lists the first of the Moving shards.
	Moving int     `json:"moving"`
	Moves  []Shard `json:"moves"`
}

// The letters of Overview.Health, from the worst on.
const (
	healthOwnerless = 'x'
	healthDegraded  = 'd'
	healthMoving    = 'm'
	healthGood      = '.'
)

func (h *handler) overview(*http.Request) (any, error) {
	state, seen := h.look()
	overview := Overview{
		Nodes: listNodes(state, seen), Moves: []Shard{},
		Traffic: map[cluster.NodeID]cluster.Traffic{}, LatencyBounds: cluster.LatencyBounds[:],
	}
	for id, report := range seen.Reports {
		overview.Traffic[id] = report.Traffic
	}
	health := make([]byte, len(seen.Shards))
	for i, shard := range seen.Shards {
		health[i] = healthOf(seen, i)
		overview.FollowUps.Add(shard.FollowUps)
		overview.Owners = append(overview.Owners, shard.Owner)
		overview.Loads = append(overview.Loads, math.Round(shard.Load*10)/10)
		if shard.Owner == 0 || seen.Placed(i) {
			continue
		}
		overview.Moving++
		if overview.Moving <= maxMovesListed {
			overview.Moves = append(overview.Moves, describeShard(state, seen, i))
		}
	}
	overview.Health = string(health)
	return overview, nil
}

func healthOf(seen *survey.Survey, shard int) byte {
	switch {
	case !seen.Serves(shard):
		return healthOwnerless
	case seen.Holders(shard) < seen.Map.Replicas:
		return healthDegraded
	case !seen.Placed(shard):
		return healthMoving
	}
	return healthGood
}
