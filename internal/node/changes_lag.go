package node

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	// A node shows the lags of so many consumers, and of so many whose names are the same up to a slash.
	maxLags, maxLagsOfHolder = 16384, 256
	// It shows each until it has not asked for so long.
	lagMemory = 24 * time.Hour
)

// lags has how far each named consumer had got when it last asked here. So the lag of one that has died goes on growing.
// A narrow token's consumers have its name before their first slash. They make room only among themselves, so they can hide no other.
type lags struct {
	mu       sync.Mutex
	byHolder map[string]map[string]progress
	count    int
}

type progress struct {
	through uint64
	noted   time.Time
}

func (l *lags) note(name string, through uint64) {
	if name == "" {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	holder, _, _ := strings.Cut(name, "/")
	own := l.byHolder[holder]
	switch _, known := own[name]; {
	case known:
	case len(own) < maxLagsOfHolder && l.count < maxLags:
		l.count++
	case len(own) == 0:
		return
	default:
		earlier := func(a, b string) int { return own[a].noted.Compare(own[b].noted) }
		delete(own, slices.MinFunc(slices.Collect(maps.Keys(own)), earlier))
	}
	if l.byHolder == nil {
		l.byHolder = map[string]map[string]progress{}
	}
	if own == nil {
		own = map[string]progress{}
		l.byHolder[holder] = own
	}
	own[name] = progress{through, time.Now()}
}

// current forgets the consumers that have long been silent, and returns the rest.
func (l *lags) current() map[string]progress {
	l.mu.Lock()
	defer l.mu.Unlock()
	all := map[string]progress{}
	maps.DeleteFunc(l.byHolder, func(_ string, own map[string]progress) bool {
		maps.DeleteFunc(own, func(_ string, p progress) bool { return time.Since(p.noted) > lagMemory })
		maps.Copy(all, own)
		return len(own) == 0
	})
	l.count = len(all)
	return all
}

func (n *Node) collectChanges(m metricSink) {
	m.counter("changes_given", "Changes that this node has sent to consumers.", n.consumers.given.Load())
	m.counter("changes_queries_abandoned", "Queries for changes that were given up early, as the node asked was out of contact.",
		n.consumers.abandoned.Load())
	const help = "How far a named consumer of changes is behind, if it has got no further since it last asked here. The least of all nodes is its lag."
	lag := prometheus.NewDesc("waybill_changes_lag_seconds", help, []string{"consumer"}, nil)
	now := n.Now()
	for name, p := range n.consumers.lags.current() {
		if now != 0 {
			m <- prometheus.MustNewConstMetric(lag, prometheus.GaugeValue, float64(now-min(p.through, now))/1e6, name)
		}
	}
}
