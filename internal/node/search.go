package node

import (
	"context"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// searchPatience is how long a search goes on before each look at the other nodes'.
const searchPatience = 10 * time.Second

// watchSearch makes the one exception to waiting for the first search for damage, which may take hours. If most nodes
// are at it, as after a loss of power, a load balancer would be left with none. So /readyz?traffic then stops waiting, and nothing else does.
func (n *Node) watchSearch(ctx context.Context) {
	for sleep.For(ctx, searchPatience) == nil && !n.store.Checked() {
		if mostAreSearching(survey.Take(ctx, n.catalog, n.catalog.Map())) {
			n.config.Logger.Warn("most nodes are searching their stores for damage, so this one does not wait for that to take traffic")
			n.searchExcused.Store(true)
			return
		}
	}
}

func mostAreSearching(seen *survey.Survey) bool {
	searching := 0
	for _, report := range seen.Reports {
		if report.Searching {
			searching++
		}
	}
	return 2*searching > len(seen.Map.Present(0))
}
