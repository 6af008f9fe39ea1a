package catalog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"syscall"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// CheckGone returns nil if something at a silent node's address shows that the node is not there, and otherwise what was found.
// To get no connection shows nothing: a process that has been paused for long takes none, as its queue of them is full.
// Nor does anything that is found by a name, which may be wrong or out of date.
func (c *Catalog) CheckGone(ctx context.Context, node cluster.Node) error {
	if err := c.checkNobodyAt(ctx, node); err != nil {
		return err
	}
	if _, err := netip.ParseAddrPort(node.PeerAddr); err != nil {
		return fmt.Errorf("it is not at %s, but that name may lead to another machine", node.PeerAddr)
	}
	return nil
}

func (c *Catalog) checkNobodyAt(ctx context.Context, node cluster.Node) error {
	conn, err := (&net.Dialer{Timeout: callTimeout}).DialContext(ctx, "tcp", node.PeerAddr)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return nil
	} else if err != nil {
		return err
	}
	defer conn.Close()
	switch _, err = c.Report(byname.Insist(ctx), node); {
	case errors.Is(err, errStranger):
		return nil
	case isTimeout(err):
		return errors.New("it takes connections and does not answer")
	case err != nil:
		return fmt.Errorf("it takes connections: %w", err)
	}
	return errors.New("it answers")
}

// DoWithout lets a node that waits for an absent one's word go on. It makes no edit, as the catalog may be down for the same reason.
func (c *Catalog) DoWithout(ctx context.Context, waiting cluster.Node, absent cluster.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := c.call(ctx, http.MethodPost, waiting.ClientAddr, fmt.Sprintf("/do-without?node=%d&cluster=%s", absent, url.QueryEscape(c.State().ID)))
	return err
}
