package server

import (
	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Traffic returns the port's part of the node's traffic. It reads what the metrics count anyway.
func (s *Server) Traffic() cluster.Traffic {
	var traffic cluster.Traffic
	for outcome := range s.metrics.answers[kindWrite] {
		writes := countOf(s.metrics.answers[kindWrite][outcome])
		if api.Outcome(outcome) == api.Outcome_UNKNOWN {
			traffic.Unknown += writes
		} else {
			traffic.Writes += writes
		}
		traffic.Reads += countOf(s.metrics.answers[kindRead][outcome])
	}
	traffic.Latency, _ = s.metrics.latency.within(kindWrite)
	return traffic
}

func countOf(counter prometheus.Counter) uint64 {
	var value dto.Metric
	_ = counter.Write(&value) // Counters never fail.
	return uint64(value.GetCounter().GetValue())
}
