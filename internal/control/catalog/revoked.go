package catalog

import (
	"context"
	"crypto/tls"
	"errors"
	"maps"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/parcelwise/waybill/internal/auth/pki"
)

// removeRevoked removes a member that shows a revoked certificate. etcd checks only those who dial it, and would
// go on dialling that one. With a new certificate, its node joins again as after any other fault of its member.
func (s *seat) removeRevoked(ctx context.Context, own *conn, members []*etcdserverpb.Member) {
	for _, m := range members {
		if !s.isMine(m) && s.c.net.showsRevoked(ctx, s.c.nodeOf(own.state, m).Name, m.PeerURLs[0]) {
			if _, err := own.MemberRemove(ctx, m.ID); err == nil {
				s.c.log.Warn("removed a catalog member whose certificate is revoked", "member", m.Name)
			}
			return
		}
	}
}

// showsRevoked dials a member, if its node has ever had a certificate revoked.
func (n *network) showsRevoked(ctx context.Context, node, url string) bool {
	if n.credentials == nil {
		return false
	}
	for certificate := range maps.Values(n.credentials.Known()) {
		if certificate.Node == node && certificate.Standing != pki.Good {
			return errors.Is(n.shakeHands(ctx, strings.TrimPrefix(url, "https://")), pki.ErrRevoked)
		}
	}
	return false
}

func (n *network) shakeHands(ctx context.Context, addr string) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	conn, err := dialer.DialContext(ctx, "tcp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	return tls.Client(conn, n.tls).HandshakeContext(ctx)
}
