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
	latency := valueOf(s.metrics.latency[kindWrite].(prometheus.Histogram)).GetHistogram()
	for _, bucket := range latency.GetBucket() {
		traffic.Latency = append(traffic.Latency, bucket.GetCumulativeCount())
	}
	traffic.Latency = append(traffic.Latency, latency.GetSampleCount())
	return traffic
}

func countOf(counter prometheus.Counter) uint64 {
	return uint64(valueOf(counter).GetCounter().GetValue())
}

func valueOf(metric prometheus.Metric) *dto.Metric {
	value := new(dto.Metric)
	_ = metric.Write(value) // Counters and histograms never fail.
	return value
}
