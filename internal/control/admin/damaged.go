package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// damagedCopies names the nodes whose stores have lost parts of shards, and the shards that no replica can mend.
func damagedCopies(state *catalog.State, seen *survey.Survey) (problems []string) {
	damagedOn := map[uint32][]cluster.NodeID{}
	for node, report := range seen.Reports {
		for _, shard := range report.Damaged {
			if int(shard) < state.Shards {
				damagedOn[shard] = append(damagedOn[shard], node)
			}
		}
	}
	var hopeless []uint32
	var waiting []cluster.NodeID
	for _, shard := range slices.Sorted(maps.Keys(damagedOn)) {
		maySave := func(node cluster.NodeID) bool { return !slices.Contains(damagedOn[shard], node) }
		if seen.Shards[shard].Owner == 0 && !slices.ContainsFunc(state.Placements[shard].Nodes, maySave) {
			hopeless = append(hopeless, shard)
		} else {
			waiting = append(waiting, damagedOn[shard]...)
		}
	}
	if len(hopeless) > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d shards have no sound copy left, such as shard %d: `waybill shard recover` says what can be saved",
			len(hopeless), state.Shards, hopeless[0]))
	}
	if slices.Sort(waiting); len(waiting) > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d shards are damaged on %s, and wait for a sound replica to mend them",
			len(damagedOn)-len(hopeless), state.Shards, strings.Join(names(state, slices.Compact(waiting)), ",")))
	}
	return problems
}

func harmedCopies(state *catalog.State, seen *survey.Survey) (counts map[string]int) {
	for node, report := range seen.Reports {
		if len(report.Harmed) > 0 {
			if counts == nil {
				counts = map[string]int{}
			}
			counts[state.NameOf(node)] = len(report.Harmed)
		}
	}
	return counts
}
