package member

import (
	"crypto/tls"
	"errors"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/transport/handshake"
)

// etcd's own listeners shake hands with any number of strangers at once. So with TLS the child listens itself, behind the handshake limiter.

// These bound each port. The child has one thread, which both ports at this rate leave mostly free.
const maxStrangers, handshakesPerSecond = 512, 200

var errRevoked = errors.New("the certificate has been revoked")

// guardedPorts are the member's two ports.
type guardedPorts struct{ peer, client net.Listener }

// takePorts opens the ports of a configuration with TLS, and leaves etcd none to open.
func takePorts(cfg *embed.Config, revoked []string) (*guardedPorts, error) {
	secure, err := cfg.PeerTLSInfo.ServerConfig()
	if err != nil {
		return nil, err
	}
	secure.MinVersion = tls.VersionTLS13
	secure.VerifyConnection = func(state tls.ConnectionState) error {
		if slices.Contains(revoked, pki.SerialOf(state.PeerCertificates[0])) {
			return errRevoked
		}
		return nil
	}
	peer, err := transport.NewTimeoutListener(cfg.ListenPeerUrls[0].Host, "http", nil, rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout)
	if err != nil {
		return nil, err
	}
	client, err := transport.NewListener(cfg.ListenClientUrls[0].Host, "http", nil)
	if err != nil {
		return nil, err
	}
	cfg.ListenPeerUrls, cfg.ListenClientUrls = nil, nil
	limits := handshake.Config{TLS: secure, Size: maxStrangers, HandshakesPerSecond: handshakesPerSecond}
	return &guardedPorts{handshake.New(peer, limits), handshake.New(client, limits)}, nil
}

// serve returns when either port fails.
func (p *guardedPorts) serve(etcd *embed.Etcd) error {
	failed := make(chan error, 2)
	go func() { failed <- serveNodes(p.peer, etcdhttp.NewPeerHandler(etcd.GetLogger(), etcd.Server)) }()
	go func() {
		<-etcd.Server.ReadyNotify()
		mux := http.NewServeMux()
		mux.Handle("/", v3rpc.Server(etcd.Server, nil, nil))
		etcdhttp.HandleVersion(mux, etcd.Server)
		failed <- serveNodes(p.client, mux)
	}()
	return <-failed
}

func serveNodes(port net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: timeout.Handshake,
		// One connection has all of a node's watches and requests.
		HTTP2:    &http.HTTP2Config{MaxConcurrentStreams: math.MaxInt32},
		ErrorLog: log.New(io.Discard, "", 0),
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateActive { // It has shown a node's certificate.
				handshake.Release(conn)
			}
		},
	}
	return server.Serve(port)
}
