package admin

import (
	"fmt"
	"net/http"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// KeepersStatus says whether a machine can reboot while one of its peers is down. It is zero if the cluster has no keepers.
type KeepersStatus struct {
	// Up counts those of the keepers that run on the disks which the map lists.
	Count int `json:"count"`
	Up    int `json:"up"`
	// Changing is true while other keepers are about to take their place.
	Changing bool `json:"changing,omitempty"`
	// Lost is true if most keepers have been removed or run on other disks. Only `shard recover` mends that.
	Lost bool `json:"lost,omitempty"`
	// Exposed counts the shards that would wait for a node that is down, if one of their machines rebooted now.
	Exposed int `json:"exposed,omitempty"`
}

// CoverAReboot reports whether every shard has the statements that it needs, and enough keepers would be left to hold those.
func (k KeepersStatus) CoverAReboot() bool {
	return !k.Changing && k.Exposed == 0 && cluster.OutlastAReboot(k.Up, k.Count)
}

func sumUpKeepers(seen *survey.Survey) KeepersStatus {
	keepers := seen.Map.Keepers
	status := KeepersStatus{Count: len(keepers.List), Changing: keepers.Changing, Lost: seen.Map.KeepersAreLost(seen.Reports)}
	for _, k := range keepers.List {
		if seen.Reports[k.Node].Disk == k.Disk {
			status.Up++
		}
	}
	if status.Count > 0 {
		status.Exposed = seen.Exposed()
	}
	return status
}

// keeperProblems says nothing while most nodes are down, as no node serves then anyway.
func (s *Status) keeperProblems() []string {
	const effect = "most of the %d keepers %s, so a node that restarts or is cut off can't rejoin: %s"
	switch k := s.Keepers; {
	case k.Lost:
		return []string{fmt.Sprintf(effect, k.Count, "have lost their disks", "run `waybill shard recover`")}
	case 2*k.Up < k.Count && 2*s.NodesUp >= s.Nodes:
		return []string{fmt.Sprintf(effect, k.Count, "are down", "start them, or remove them and run `waybill shard recover`")}
	}
	return nil
}

// DropKeepersRequest gives up the keepers of a revision, once the caller has made sure that the missing ones are off.
type DropKeepersRequest struct {
	Revision uint64 `json:"revision"`
}

// dropKeepers leaves the cluster with none, until the balancer has chosen new ones.
func (h *handler) dropKeepers(r *http.Request) (any, error) {
	var req DropKeepersRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	_, seen := h.lookAnew()
	_, err := h.catalog.Edit(r.Context(), func(s *catalog.State) error {
		switch {
		case s.Keepers.Revision != req.Revision:
			// This is a repeat, or the keepers have changed by themselves.
		case seen.Map.Keepers.Revision != req.Revision || !seen.Map.KeepersAreLost(seen.Reports):
			return refuse(http.StatusServiceUnavailable, "the keepers are not known to be lost")
		default:
			s.Keepers = cluster.Keepers{Revision: s.Revision + 1}
		}
		return nil
	})
	return struct{}{}, err
}
