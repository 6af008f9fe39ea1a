package catalog

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/url"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// Hangs reports whether a node's port takes connections, and gives no report in time. So it is with a paused process, and not with a dead one.
func (c *Catalog) Hangs(ctx context.Context, node cluster.Node) bool {
	conn, err := (&net.Dialer{Timeout: callTimeout}).DialContext(ctx, "tcp", node.PeerAddr)
	if err != nil {
		return false
	}
	defer conn.Close()
	_, err = c.Report(ctx, node)
	return isTimeout(err)
}

// DoWithout lets a node that waits for an absent one's word go on. It makes no edit, as the catalog may be down for the same reason.
func (c *Catalog) DoWithout(ctx context.Context, waiting cluster.Node, absent cluster.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := c.call(ctx, http.MethodPost, waiting.ClientAddr, fmt.Sprintf("/do-without?node=%d&cluster=%s", absent, url.QueryEscape(c.State().ID)))
	return err
}
