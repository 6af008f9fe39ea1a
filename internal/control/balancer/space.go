package balancer

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// Capacities returns how many replicas would fill each disk that has been measured.
//
// Keys hash evenly, so all shards are taken to have the size of the usual one. A node turns away
// one that is far larger and does not fit. The median leaves out nodes that have much to tidy away.
// A node's shared log is small until it has had load, so room is left for that to reach the usual size too.
func Capacities(seen *survey.Survey) map[cluster.NodeID]float64 {
	var sizes []float64
	var logs []uint64
	for _, report := range seen.Reports {
		if report.Replicas > 0 && report.Space.Stored > 0 {
			sizes = append(sizes, float64(report.Space.Stored)/float64(report.Replicas))
			logs = append(logs, report.Space.Log)
		}
	}
	if len(sizes) == 0 {
		return nil
	}
	slices.Sort(sizes)
	slices.Sort(logs)
	size, log := sizes[(len(sizes)-1)/2], logs[(len(logs)-1)/2]
	replicas := map[cluster.NodeID]float64{}
	for id, report := range seen.Reports {
		if space := report.Space; space.Stored+space.Free > 0 {
			growth := min(max(log, space.Log)-space.Log, space.Free)
			replicas[id] = float64(space.Stored+space.Free-growth) / size
		}
	}
	return replicas
}
