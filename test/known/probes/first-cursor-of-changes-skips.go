//go:build ignore

package changes

import (
	"os"
	"testing"

	"github.com/parcelwise/waybill/api"
)

func TestKnownFirstCursorOfChangesSkips(t *testing.T) {
	const kept = 3
	node := replica{expiries{10, 20, 30, 40}, 3, true}
	first, _ := askInPasses(t, 1, []Source{node}, oneShard(), 45, &api.ChangesRequest{})
	if os.Getenv("CONTROL") == "" {
		node.first = 5
	}
	next, cause := askAmong(t, []Source{node}, oneShard(), 50, &api.ChangesRequest{Cursor: first.Cursor})
	if had := len(first.Changes) + len(next.GetChanges()); had < kept && cause != api.Cause_TRIMMED {
		t.Fatalf("a consumer with a saved cursor skipped %d of %d changes in silence", kept-had, kept)
	}
}
