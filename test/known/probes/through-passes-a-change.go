//go:build ignore

package sim

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/changes"
)

func TestKnownThroughPassesAChange(t *testing.T) {
	tell(t, 3, func(s script) {
		owner, asked, _ := s.cast()
		s.apply(owner)
		old := owner.process
		old.pause(4 * time.Second)
		missed := s.apply(asked).request
		acknowledged := asked.process.clusterTime()
		s.runFor(old.pausedUntil - s.now - time.Microsecond)

		// A real node may answer a query before it reads its peers' news, which askForChanges leaves out.
		request, layout, now := &api.ChangesRequest{}, asked.process.core.Map(), asked.process.clusterTime()
		if os.Getenv("CONTROL") != "" {
			request.Until = now
		}
		reader, _ := changes.Open(request, layout, now)
		for range 10 { // The simulated log gives short runs.
			s.Nil(reader.Pass(layout, make(changes.Owners, layout.Shards), now, 1<<20, func(exchanges []*changes.Exchange) {
				for _, e := range exchanges {
					e.Reply, _ = changes.Serve(e.Query, layout, changeSource{s.machine(e.Node).process, s.dice})
				}
			}))
		}
		page, runs := reader.Page(now)
		s.NoError(page.UnmarshalVT(slices.Concat(runs...)))
		given := slices.ContainsFunc(page.Changes, func(c *api.Change) bool { return c.Client == missed.Client })
		s.True(given || page.Through <= acknowledged, "through is past a write that is yet to come, by %d µs", page.Through-acknowledged)
	})
}
