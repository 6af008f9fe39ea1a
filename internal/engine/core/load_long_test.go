package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/model/call"
	"github.com/parcelwise/waybill/internal/storage/state"
)

// idleLoaders is a Host whose jobs wait until the test runs them.
type idleLoaders struct {
	Host
	jobs []func() error
}

func (h *idleLoaders) Load(read func() error, done func()) {
	h.jobs = append(h.jobs, func() error { defer done(); return read() })
}

func TestSendersTakeTurnsAtAFewLongReads(t *testing.T) {
	host := new(idleLoaders)
	c := &Core{host: host, config: Config{Store: state.NewMemory()}}
	l := &lane{core: c}
	c.lanes = []*lane{l}
	s := &slot{lane: l}
	var served []call.Sender
	queue := func(sender call.Sender, count int, wanted bool) {
		for range count {
			read := func(state.Reader) error { served = append(served, sender); return nil }
			l.queue(load{slot: s, effort: manyPages, sender: sender, pages: pagesPerJob, wanted: func() bool { return wanted }, read: read})
		}
		l.collectLoads()
		c.startLoads()
	}
	queue(1, 100, true)
	queue(1, 100, false)
	queue(2, 1, true)
	for ; len(host.jobs) > 0; host.jobs = host.jobs[1:] {
		require.LessOrEqual(t, len(host.jobs), 2)
		require.NoError(t, host.jobs[0]())
		c.startLoads()
	}
	require.Equal(t, []call.Sender{1, 1, 2}, served[:3])
	require.Len(t, served, 101, "a read that nobody waits for is skipped")
	require.Len(t, l.loaded, 201)
}
