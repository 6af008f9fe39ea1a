package catalog

import (
	"cmp"
	"context"
	"slices"
)

// MapIsElsewhere reports whether a node that the flags name has the map of cfg.Cluster. It does not touch cfg.Dir.
// Only then may a folder that can't be read give way: its error may pass, and it may have the only map.
func MapIsElsewhere(cfg Config) bool {
	cfg.Advertise = cmp.Or(cfg.Advertise, cfg.Listen)
	c := &Catalog{cfg: cfg, net: newNetwork(cfg.Credentials)}
	defer c.net.client.CloseIdleConnections()
	return slices.ContainsFunc(cfg.hints(), func(addr string) bool {
		s, err := c.fetch(context.Background(), addr, nil, 0)
		return err == nil && s.ID == cfg.Cluster
	})
}
