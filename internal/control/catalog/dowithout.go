package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// CheckGone returns nil if something at a silent node's address shows that the node is not there, and otherwise what was found.
// To get no connection shows nothing: a process that has been paused for long takes none, as its queue of them is full.
// A name may be wrong. So the node must also be gone from wherever the witnesses' links last proved it, and there must be such a place, unless all is on one machine.
func (c *Catalog) CheckGone(ctx context.Context, node cluster.Node, witnesses ...cluster.Node) error {
	host, port, _ := net.SplitHostPort(node.ClientAddr)
	if err := c.checkNobodyAt(ctx, node); err != nil || !byname.IsName(host) {
		return err
	}
	proved := c.askWhereProved(ctx, node, witnesses)
	if len(proved) == 0 && !(c.onLoopback.Load() && leadsToLoopback(ctx, node.ClientAddr)) {
		return fmt.Errorf("it is not at %s, but that name may lead to another machine, and no running node has met it", node.PeerAddr)
	}
	for _, addr := range proved {
		node.ClientAddr = net.JoinHostPort(addr.String(), port)
		node.PeerAddr = withPort(node.ClientAddr, peerPort)
		if err := c.checkNobodyAt(ctx, node); err != nil {
			return fmt.Errorf("it was last met at %s, where %w", addr, err)
		}
	}
	return nil
}

// ListensOn tells CheckGone where this node's port for peers is bound. Its name can't show that, as all names may be wrong together.
func (c *Catalog) ListensOn(bound net.Addr) {
	tcp, is := bound.(*net.TCPAddr)
	c.onLoopback.Store(is && tcp.IP.IsLoopback())
}

func leadsToLoopback(ctx context.Context, address string) bool {
	host, _, _ := net.SplitHostPort(address)
	found := byname.System.Find(ctx, host)
	return len(found) > 0 && !slices.ContainsFunc(found, func(a netip.Addr) bool { return !a.IsLoopback() })
}

const provedPath = "/catalog/proved"

// RegisterProofs makes this node a witness for CheckGone. Proved is that of its links.
func (c *Catalog) RegisterProofs(mux *http.ServeMux, proved func(node cluster.NodeID, address string) netip.Addr) {
	mux.HandleFunc("GET "+provedPath, func(w http.ResponseWriter, r *http.Request) {
		node, _ := c.State().NodeNamed(r.FormValue("name"))
		_ = json.NewEncoder(w).Encode(proved(node.ID, r.FormValue("address")))
	})
}

func (c *Catalog) askWhereProved(ctx context.Context, node cluster.Node, witnesses []cluster.Node) []netip.Addr {
	path := provedPath + "?" + url.Values{"name": {node.Name}, "address": {node.PeerAddr}}.Encode()
	proved := make([]netip.Addr, len(witnesses))
	var calls errgroup.Group
	calls.SetLimit(64)
	for i, witness := range witnesses {
		calls.Go(func() error { return c.callJSON(ctx, http.MethodGet, witness.ClientAddr, path, &proved[i]) })
	}
	_ = calls.Wait() // One that fails has proved nothing.
	slices.SortFunc(proved, netip.Addr.Compare)
	return slices.DeleteFunc(slices.Compact(proved), func(a netip.Addr) bool { return !a.IsValid() })
}

func (c *Catalog) checkNobodyAt(ctx context.Context, node cluster.Node) error {
	closed, err := isClosed(ctx, node.PeerAddr)
	if closed { // A firewall's rule may be only for the ports that nodes use among themselves.
		host, _, _ := net.SplitHostPort(node.PeerAddr)
		_, port, _ := net.SplitHostPort(node.ClientAddr)
		closed, err = isClosed(ctx, net.JoinHostPort(host, port))
	}
	if closed || err != nil {
		return err
	}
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

// isClosed reports whether the machine at an address says that nothing listens there. It fails if a dial shows neither that nor the opposite.
func isClosed(ctx context.Context, address string) (bool, error) {
	var watch icmpWatch
	conn, err := (&net.Dialer{Timeout: callTimeout, Control: watch.control}).DialContext(ctx, "tcp", address)
	switch rejected := watch.end(); {
	case err == nil:
		return false, conn.Close()
	case !errors.Is(err, syscall.ECONNREFUSED):
		return false, err
	case rejected:
		return false, fmt.Errorf("a firewall rejects connections to %s", address)
	}
	return true, nil
}

// DoWithout lets a node that waits for an absent one's word go on. It makes no edit, as the catalog may be down for the same reason.
func (c *Catalog) DoWithout(ctx context.Context, waiting cluster.Node, absent cluster.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := c.call(ctx, http.MethodPost, waiting.ClientAddr, fmt.Sprintf("/do-without?node=%d&cluster=%s", absent, url.QueryEscape(c.State().ID)))
	return err
}
