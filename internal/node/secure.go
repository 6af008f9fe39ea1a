package node

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/revocation"
	"github.com/parcelwise/waybill/internal/engine/once"
	"github.com/parcelwise/waybill/internal/transport/handshake"
	"github.com/parcelwise/waybill/internal/transport/origin"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// The peer port's bounds on those who have not yet shown a node's certificate.
const (
	maxStrangers        = 512
	handshakesPerSecond = 1000
)

func (n *Node) openRevocations() *revocation.Spreader {
	return &revocation.Spreader{
		List:        revocation.Open(n.directory.Revocations(), n.config.Logger),
		ClusterTime: n.Witnessed,
		Cluster: func() string {
			if layout := n.catalog.Map(); layout != nil {
				return layout.ID
			}
			return ""
		},
		Owed: func() revocation.Entries {
			if layout := n.catalog.Map(); layout != nil && layout.Restore != nil {
				return layout.Restore.Revokes
			}
			return nil
		},
		Others: func() []cluster.Node {
			if n.catalog.Map() == nil {
				return nil
			}
			isSelf := func(node cluster.Node) bool { return node.Name == n.config.Catalog.Name }
			return slices.DeleteFunc(slices.Clone(n.catalog.Map().Nodes), isSelf)
		},
		Client: &http.Client{Transport: byname.Follow{RoundTripper: n.config.Credentials.Transport(&http.Transport{
			DialContext:         new(byname.Dialer).DialPooled,
			TLSHandshakeTimeout: timeout.Handshake,
			IdleConnTimeout:     30 * time.Second,
		})}},
	}
}

// Revoked implements core.Host.
func (h *host) Revoked() []once.Revoked {
	if h.node.revocations == nil {
		return nil
	}
	return h.node.revocations.List.ByTime()
}

// Revocations returns the node's list of revoked tokens, or nil if it has no credentials.
func (n *Node) Revocations() *revocation.Spreader { return n.revocations }

func (n *Node) openCertificates() *revocation.Certificates {
	certificates := &revocation.Certificates{
		Credentials: n.config.Credentials, Path: n.directory.Certificates(), Logger: n.config.Logger,
		Others: n.revocations.Others, Client: n.revocations.Client,
		Lineage: func() string {
			if layout := n.catalog.Map(); layout != nil {
				return layout.LineageName().String()
			}
			return ""
		},
	}
	certificates.Load()
	return certificates
}

// Certificates returns the node's list of certificates, or nil if it has no credentials.
func (n *Node) Certificates() *revocation.Certificates { return n.certificates }

// IsNodesName reports whether a name is in the map, or in a node's certificate that still works.
func (n *Node) IsNodesName(name string) bool {
	for _, certificate := range n.config.Credentials.Known() {
		if certificate.Node == name && certificate.Standing == pki.Good {
			return true
		}
	}
	return slices.ContainsFunc(n.revocations.Others(), func(node cluster.Node) bool { return node.Name == name })
}

func (n *Node) followCertificates(stop func()) {
	if n.certificates != nil && n.certificates.Run(n.failed) {
		n.config.Logger.Warn(catalog.ErrRemoved.Error())
		stop()
	}
}

// servePeers serves the peer port. With credentials, no handler sees a request but a node's.
func (n *Node) servePeers(listener net.Listener, mux *http.ServeMux) *http.Server {
	listener = peer.Listener{Listener: listener}
	server := &http.Server{
		Handler:           origin.NoPages(peer.Guard(mux)),
		ReadHeaderTimeout: timeout.Handshake,
		IdleTimeout:       2 * time.Minute,
		ErrorLog:          handshake.ErrorLog(n.config.Logger),
	}
	if credentials := n.config.Credentials; credentials != nil {
		n.revocations.Register(mux)
		n.certificates.Register(mux)
		listener = handshake.New(listener, handshake.Config{
			TLS: credentials.ForPeerPort(), Size: maxStrangers, HandshakesPerSecond: handshakesPerSecond,
		})
		server.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, staleKey{}, credentials.TrustChanged())
		}
		server.Handler = hangUpIfStale(n.certificates.Guard(peer.Guard(mux)))
		server.ConnState = func(conn net.Conn, state http.ConnState) {
			if state == http.StateActive { // It has got past the handshake.
				handshake.Release(conn)
			}
		}
		go credentials.Follow(n.failed, n.config.Logger)
	}
	go func() { n.fail(server.Serve(listener)) }()
	return server
}

// staleKey leads to a channel that is closed once a connection is older than ca.pem, or than a revocation.
type staleKey struct{}

// hangUpIfStale gives no refusal, after which a caller would keep the connection. It dials again.
func hangUpIfStale(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-r.Context().Value(staleKey{}).(<-chan struct{}):
			panic(http.ErrAbortHandler)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// followRevocations returns once the node may judge tokens.
func (n *Node) followRevocations(ctx context.Context) {
	if n.revocations != nil {
		n.revocations.CatchUp(ctx)
		go n.revocations.Run(n.failed)
	}
}

// peerTLS returns the settings for dialling other nodes, or nil.
func (n *Node) peerTLS() *tls.Config {
	if n.config.Credentials == nil {
		return nil
	}
	return n.config.Credentials.ForNodes()
}

// vouch checks that the other end of a link has the certificate of the node that it should be.
func (n *Node) vouch(id cluster.NodeID, state tls.ConnectionState) error {
	name := pki.NodeName(state)
	if node, ok := n.catalog.Map().Node(id); !ok || node.Name != name {
		return fmt.Errorf("the certificate is that of %q, not of %s", name, n.catalog.Map().NameOf(id))
	}
	// It is noted first, so that either this check or followTrust sees a revocation.
	n.vouched.Store(vouchee{id, string(state.PeerCertificates[0].Signature)}, state)
	n.config.Credentials.Meet(state)
	return n.peerTLS().VerifyConnection(state)
}

// vouchee is a node, with one of the certificates that it has shown on links.
type vouchee struct {
	node      cluster.NodeID
	signature string
}

// followTrust checks other nodes' certificates again whenever ca.pem
// changes or one is revoked, or a link would outlast the trust that it was opened on.
func (n *Node) followTrust() {
	if n.config.Credentials == nil {
		return
	}
	for changed := n.config.Credentials.TrustChanged(); ; {
		select {
		case <-changed:
			changed = n.config.Credentials.TrustChanged()
			for who, state := range n.vouched.Range {
				if n.peerTLS().VerifyConnection(state.(tls.ConnectionState)) != nil {
					n.vouched.Delete(who)
					n.links.HangUp(who.(vouchee).node)
				}
			}
		case <-n.failed.Done():
			return
		}
	}
}
