package admin

import (
	"fmt"
	"net/http"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
)

// Reconfigured answers the steps of a restore that bring back settings.
type Reconfigured struct {
	// Notes name each that was changed, or left unlike the cut's.
	Notes []string `json:"notes,omitempty"`
}

func (h *handler) raiseReplicas(r *http.Request, req *RestoreRequest) (any, error) {
	var answer Reconfigured
	o := &req.Origin
	_, err := h.edit(r, func(s *catalog.State) error {
		answer = o.configure(&s.Map, func(name string) bool { return name == "replicas" && o.Settings.Replicas > s.Replicas })
		return o.fits(s)
	})
	return answer, err
}

// configure gives a map some of the cut's settings. One that the map does not have at its default is an operator's choice, and stays.
func (o *Origin) configure(m *cluster.Map, picks func(name string) bool) (done Reconfigured) {
	now := m.Settings
	for _, option := range cluster.Options {
		was, is := option.Get(&o.Settings), option.Get(&now)
		if was == is || !picks(option.Name) || !option.Chosen(&o.Settings) && !option.Chosen(&now) {
			continue
		}
		note := fmt.Sprintf("%s was %s at the cut, and stays %s", option.Name, was, is)
		if option.Chosen(&now) {
			note += ", as this cluster was given that"
		} else if err := m.Configure(option.Name, was, true); err != nil {
			note += ": " + err.Error()
		} else {
			note = fmt.Sprintf("%s is now %s, as at the cut", option.Name, was)
		}
		done.Notes = append(done.Notes, note)
	}
	return done
}
