package balancer

import (
	"slices"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// capacities returns how many replicas would fill each disk that has been measured.
//
// Keys hash evenly, so all shards are taken to have the size of the usual one. A node turns away
// one that is far larger and does not fit. The median leaves out nodes that have much to tidy away.
func capacities(seen *survey.Survey) map[cluster.NodeID]float64 {
	var sizes []float64
	for _, report := range seen.Reports {
		if report.Replicas > 0 && report.Space.Stored > 0 {
			sizes = append(sizes, float64(report.Space.Stored)/float64(report.Replicas))
		}
	}
	if len(sizes) == 0 {
		return nil
	}
	slices.Sort(sizes)
	replicas := map[cluster.NodeID]float64{}
	for id, report := range seen.Reports {
		if usable := report.Space.Stored + report.Space.Free; usable > 0 {
			replicas[id] = float64(usable) / sizes[(len(sizes)-1)/2]
		}
	}
	return replicas
}
