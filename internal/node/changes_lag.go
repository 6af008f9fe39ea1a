package node

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// A node shows the lags of so many consumers, each until it has not asked for so long.
const maxLags, lagMemory = 256, 24 * time.Hour

// lags has how far each named consumer had got when it last asked here. So the lag of one that has died goes on growing.
type lags struct {
	mu     sync.Mutex
	byName map[string]progress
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
	if l.byName == nil {
		l.byName = map[string]progress{}
	}
	if l.byName[name] = (progress{through, time.Now()}); len(l.byName) > maxLags {
		earlier := func(a, b string) int { return l.byName[a].noted.Compare(l.byName[b].noted) }
		delete(l.byName, slices.MinFunc(slices.Collect(maps.Keys(l.byName)), earlier))
	}
}

func (n *Node) collectChanges(m metricSink) {
	m.counter("changes_given", "Changes that this node has sent to consumers.", n.consumers.given.Load())
	const help = "How far a named consumer of changes is behind, if it has got no further since it last asked here. The least of all nodes is its lag."
	lag := prometheus.NewDesc("waybill_changes_lag_seconds", help, []string{"consumer"}, nil)
	l, now := &n.consumers.lags, n.Now()
	l.mu.Lock()
	maps.DeleteFunc(l.byName, func(_ string, p progress) bool { return time.Since(p.noted) > lagMemory })
	all := maps.Clone(l.byName)
	l.mu.Unlock()
	for name, p := range all {
		if now != 0 {
			m <- prometheus.MustNewConstMetric(lag, prometheus.GaugeValue, float64(now-min(p.through, now))/1e6, name)
		}
	}
}
