package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

// kind sorts requests for the metrics.
type kind uint8

const (
	kindWrite kind = iota
	kindCancel
	kindOutcome
	kindRead
	kindOther // Whatever could not be decoded, or has no key.
	kinds
)

var kindNames = [kinds]string{"write", "cancel", "outcome", "read", "other"}

func kindOf(request *api.Request) kind {
	switch request.GetRequest().(type) {
	case *api.Request_Write:
		return kindWrite
	case *api.Request_Cancel:
		return kindCancel
	case *api.Request_Outcome:
		return kindOutcome
	case *api.Request_Record, *api.Request_History, *api.Request_Route:
		return kindRead
	}
	return kindOther
}

func kindOfCall(c *call.Call) kind {
	switch c.Brief().Kind {
	case call.Write, call.WriteThen, call.WriteWith:
		return kindWrite
	case call.Read:
		return kindRead
	}
	return kindOf(c.Request())
}

// The reasons for which the server hangs up on a client.
const (
	droppedTooMany    = "too_many_connections"
	droppedBadFrame   = "bad_frame"
	droppedNotReading = "not_reading"
	droppedUnfinished = "unfinished_frame"
	droppedNoMemory   = "no_memory"
	droppedStranger   = "too_many_strangers"
	droppedFlooding   = "too_many_copies"
	droppedSilent     = "silent"
	droppedLapsed     = "token_lapsed"
)

var droppedReasons = []string{
	droppedTooMany, droppedBadFrame, droppedNotReading, droppedUnfinished, droppedNoMemory, droppedStranger, droppedLapsed, droppedFlooding, droppedSilent,
}

// metrics holds each series that the hot path needs, so that it never looks up labels.
type metrics struct {
	answers [kinds][api.Outcome_INVALID + 1]prometheus.Counter
	latency latency
	causes  *prometheus.CounterVec
	drops   *prometheus.CounterVec
}

func newMetrics(registry *prometheus.Registry, s *Server) *metrics {
	prefixed := prometheus.WrapRegistererWithPrefix("waybill_", registry)
	prefixed.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	factory := promauto.With(prefixed)
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels)
	}
	gauge := func(name, help string, value func() int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(value()) })
	}

	gauge("client_connections", "Open connections from clients.", s.connections.Load)
	gauge("waiting_reads", "Clients' reads that wait for an event.", s.calls.waiting.Load)
	gauge("client_buffered_bytes", "Bytes held in large requests and unsent answers.", s.buffered.Used)
	gauge("client_streams_held", "Streams that are not being read, as too many requests are open or they send copies.", s.calls.held.Load)
	gauge("client_work_open", "Requests that await an answer. Each KiB of a request counts as one more.", s.calls.work.Load)
	gauge("client_work_limit", "The open work that there is room for.", s.calls.limit)

	m := &metrics{
		causes: counters("refusals_total", "Answers other than APPLIED, by cause. ID_REUSED counts only writes.", "cause"),
		drops:  counters("client_dropped_total", "Connections that the node hung up on.", "reason"),
	}
	// A series that appears with its first event would hide that event from rate().
	for number, cause := range api.Cause_name {
		if number != 0 {
			m.causes.WithLabelValues(cause)
		}
	}
	for _, reason := range droppedReasons {
		m.drops.WithLabelValues(reason)
	}
	answers := counters("answers_total", "Answers to clients. A read that was served has the outcome OK.", "kind", "outcome")
	prefixed.MustRegister(&m.latency)
	for k, name := range kindNames {
		m.answers[k][0] = answers.WithLabelValues(name, "OK")
		for outcome := api.Outcome_APPLIED; outcome <= api.Outcome_INVALID; outcome++ {
			m.answers[k][outcome] = answers.WithLabelValues(name, outcome.String())
		}
	}
	return m
}

// answered counts any answer, whether the backend or the server gave it.
func (m *metrics) answered(k kind, response *api.Response) {
	m.count(k, response.GetAnswer().GetOutcome(), response.GetAnswer().GetCause())
}

func (m *metrics) count(k kind, outcome api.Outcome, cause api.Cause) {
	// A later version of another node may know more outcomes.
	if uint(outcome) < uint(len(m.answers[k])) {
		m.answers[k][outcome].Inc()
	}
	// Only a write can reuse an id. A look-up or a cancel gets that cause for a follow-up's, which is no reason for an alert.
	if cause != api.Cause_CAUSE_UNSPECIFIED && (cause != api.Cause_ID_REUSED || k == kindWrite) {
		m.causes.WithLabelValues(cause.String()).Inc()
	}
}

// add is count for many answers that have no cause.
func (m *metrics) add(k kind, outcome api.Outcome, answers int) {
	if answers > 0 {
		m.answers[k][outcome].Add(float64(answers))
	}
}

func (m *metrics) waited(k kind, wait time.Duration) { m.latency.add(k, wait) }

func (m *metrics) dropped(reason string) { m.drops.WithLabelValues(reason).Inc() }
