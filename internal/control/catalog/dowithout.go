package catalog

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// DoWithout lets a node that waits for an absent one's word go on. It makes no edit, as the catalog may be down for the same reason.
func (c *Catalog) DoWithout(ctx context.Context, waiting cluster.Node, absent cluster.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := c.call(ctx, http.MethodPost, waiting.ClientAddr, fmt.Sprintf("/do-without?node=%d&cluster=%s", absent, url.QueryEscape(c.State().ID)))
	return err
}
