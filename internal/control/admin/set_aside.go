package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// SetAside gathers the nodes that an operator should look at before accepting a loss.
type SetAside struct {
	holders, tooOld []string
	damage          bool
}

// Add takes what a node says of data that it has set aside, and whether it has damaged replicas.
func (s *SetAside) Add(name string, holds *bool, damaged bool) {
	s.damage = s.damage || damaged
	if holds == nil {
		s.tooOld = append(s.tooOld, name)
	} else if *holds {
		s.holders = append(s.holders, name)
	}
}

// Advice names the nodes that are too old to say only beside damage, as a damaged replica's request can make them set their data aside.
func (s *SetAside) Advice() (advice []string) {
	const salvage = "Before you accept a loss, run `waybill salvage` on each set-aside folder that you have not salvaged yet"
	list := func(names []string) string { return strings.Join(slices.Sorted(slices.Values(names)), ",") }
	if len(s.holders) > 0 {
		advice = append(advice, fmt.Sprintf("data that was set aside on %s may have what the shards lack. %s", list(s.holders), salvage))
	}
	if len(s.tooOld) > 0 && s.damage {
		advice = append(advice, fmt.Sprintf("the program on %s is too old to say whether it has set data aside. %s", list(s.tooOld), salvage))
	}
	return advice
}

func setAsideData(state *catalog.State, seen *survey.Survey) []string {
	var s SetAside
	for node, report := range seen.Reports {
		s.Add(state.NameOf(node), report.SetAside, len(report.Damaged) > 0)
	}
	return s.Advice()
}
