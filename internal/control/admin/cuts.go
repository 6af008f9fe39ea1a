package admin

import (
	"fmt"
	"strings"

	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// cuts names the first few pairs of nodes that could not keep a shard going between them.
func cuts(state *catalog.State, seen *survey.Survey) []string {
	const named = 4
	pairs := seen.Cuts()
	if len(pairs) == 0 {
		return nil
	}
	var list []string
	for _, pair := range pairs[:min(len(pairs), named)] {
		list = append(list, strings.Join(names(state, pair[:]), " and "))
	}
	if len(pairs) > named {
		list = append(list, fmt.Sprintf("%d more", len(pairs)-named))
	}
	return []string{"some nodes are up, but cut off from each other: " + strings.Join(list, ", ")}
}
