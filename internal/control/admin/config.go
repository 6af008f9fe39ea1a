package admin

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/catalog"
)

// Settings has each setting of the cluster by its name, as an operator spells it.
type Settings map[string]string

// SetRequest changes one of them.
type SetRequest struct {
	Name  string `json:"name"`
	Value string `json:"value"`
	// KeepLess is the operator's word that the cluster may keep less than it does.
	KeepLess bool `json:"keep_less,omitempty"`
}

func (h *handler) settings(*http.Request) (any, error) {
	m := h.catalog.Map()
	s := m.Settings
	settings := Settings{"shards": strconv.Itoa(s.Shards), "window": cluster.Spell(s.Window)}
	for _, o := range cluster.Options {
		settings[o.Name] = o.Get(&s)
	}
	if m.Trust.On {
		settings[cluster.TrustDisks] = on
	} else if m.Formats.Uses(cluster.Format9) {
		settings[cluster.TrustDisks] = off
	}
	return settings, nil
}

func (h *handler) set(r *http.Request) (any, error) {
	var req SetRequest
	if err := decode(r, &req); err != nil {
		return nil, err
	}
	if req.Name == cluster.TrustDisks {
		return h.setTrust(r, req.Value)
	}
	return h.edit(r, func(s *catalog.State) error {
		if err := s.Configure(req.Name, req.Value, req.KeepLess); err != nil {
			return refuse(http.StatusBadRequest, "%v", err)
		}
		return nil
	})
}

// Settings returns those in the map of the node that answers.
func (c *Client) Settings(ctx context.Context) (settings Settings, err error) {
	err = c.call(ctx, "GET", "config", nil, &settings)
	return settings, err
}

// Set returns once every node that answers acts on the new setting. Shards move after that.
func (c *Client) Set(ctx context.Context, req SetRequest) error {
	var edited Edited
	if err := c.submit(ctx, "POST", "config", req, &edited); err != nil {
		return err
	}
	return watch(ctx, c, fmt.Sprint("uptake?revision=", edited.Revision), func(u Uptake) (string, bool, error) {
		if len(u.Behind) > 0 {
			return "waiting for " + strings.Join(u.Behind, ", "), false, nil
		}
		return "", true, req.checkSilent(edited, u.Silent)
	})
}
