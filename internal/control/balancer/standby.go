package balancer

import (
	"context"
	"sync"
	"time"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// standby times the silent nodes while this node has a seat and is not the balancer, whether or not the catalog works.
// So neither a change of balancer nor an outage of the catalog puts a rebuild off. See journal/catalog-seats.md.
type standby struct {
	catalog *catalog.Catalog
	absent  absences
	// watching is held for each look, and by the balancer for its whole spell. A node that can't open
	// its disk answers a roll call and no survey, so the two in turn would start its wait again and again.
	watching sync.Mutex
}

func (s *standby) run(ctx context.Context, pause time.Duration) {
	for ; ctx.Err() == nil; wait(ctx, pause, nil) {
		s.watching.Lock()
		s.look(ctx)
		s.watching.Unlock()
	}
}

func (s *standby) look(ctx context.Context) {
	if !s.catalog.HasSeat() {
		s.absent.forget()
		return
	}
	m := s.catalog.Map()
	present := map[cluster.NodeID]catalog.Absences{}
	var mu sync.Mutex
	survey.Ask(ctx, m, func(ctx context.Context, node cluster.Node) {
		if told, err := s.catalog.CallRoll(ctx, node); err == nil {
			mu.Lock()
			defer mu.Unlock()
			present[node.ID] = told
		}
	})
	s.absent.noteRoll(time.Now(), m.Nodes, present)
}

// relieve runs a spell in office, whose surveys take the place of roll calls.
func (s *standby) relieve(ctx context.Context, office func()) {
	s.watching.Lock()
	defer s.watching.Unlock()
	if s.absent.tell(time.Now()) == nil {
		s.look(ctx)
	}
	office()
}
