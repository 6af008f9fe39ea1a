package catalog

// Every address, URL and connection of the control plane is made in this file.

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/base/byname"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/catalog/member"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/transport/peer"
)

// A node's ports, counted from its client port.
const (
	peerPort       = 1
	etcdPeerPort   = 2
	etcdClientPort = 3
)

// callerHeader carries the client address of a caller that has a map.
const callerHeader = "Waybill-Caller"

func checkAddr(addr string) error {
	_, port, err := net.SplitHostPort(addr)
	if err != nil {
		return fmt.Errorf("address %q: want HOST:PORT", addr)
	}
	if p, err := strconv.Atoi(port); err != nil || p < 1 || p+etcdClientPort > 65535 {
		return fmt.Errorf("address %q: the port must be from 1 to 65532", addr)
	}
	return nil
}

func isWildcard(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "" || net.ParseIP(host).IsUnspecified()
}

// withPort adds offset to the port of an address that has passed checkAddr.
func withPort(addr string, offset int) string {
	host, port, _ := net.SplitHostPort(addr)
	p, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(p+offset))
}

// network reaches other nodes, which it knows by their client addresses.
type network struct {
	// intercept is set by tests, and sees the calls to etcd.
	intercept []grpc.UnaryClientInterceptor

	client *http.Client
	// These are nil in a cluster without TLS.
	credentials *pki.Credentials
	tls         *tls.Config
}

var dialer = byname.Dialer{Dialer: net.Dialer{Timeout: timeout.Dial}}

func newNetwork(credentials *pki.Credentials) *network {
	transport := &http.Transport{
		DialContext:         dialer.DialPooled,
		TLSHandshakeTimeout: timeout.Handshake, // One that outlasts its call serves the next.
		MaxIdleConnsPerHost: 2,
		IdleConnTimeout:     30 * time.Second,
	}
	n := &network{client: &http.Client{Transport: transport}, credentials: credentials}
	if credentials != nil {
		n.tls, n.client.Transport = credentials.ForNodes(), credentials.Transport(transport)
	}
	n.client.Transport = byname.Follow{RoundTripper: n.client.Transport}
	return n
}

// trustChanged signals the next revocation or change of ca.pem. Only a restart makes etcd check open connections again.
func (n *network) trustChanged() <-chan struct{} {
	if n.credentials == nil {
		return nil
	}
	return n.credentials.TrustChanged()
}

func (n *network) url(addr string, offset int) string {
	if n.tls != nil {
		return "https://" + withPort(addr, offset)
	}
	return "http://" + withPort(addr, offset)
}

// numeric returns the address to listen on with an IP address for its host, as etcd binds to no other.
func numeric(listen string) string {
	ip, err := net.ResolveTCPAddr("tcp", listen)
	if err != nil {
		return listen
	}
	if ip.IP == nil {
		ip.IP = net.IPv4zero
	}
	return ip.String()
}

// endpoints gives the listeners of this node's etcd member.
func (n *network) endpoints(listen, advertise string) member.Endpoints {
	listen = numeric(listen)
	endpoints := member.Endpoints{
		ListenPeer:      n.url(listen, etcdPeerPort),
		AdvertisePeer:   n.url(advertise, etcdPeerPort),
		ListenClient:    n.url(listen, etcdClientPort),
		AdvertiseClient: n.url(advertise, etcdClientPort),
	}
	if n.credentials != nil {
		endpoints.CAFile, endpoints.NodeFile = n.credentials.Path(pki.CAFile), n.credentials.Path(pki.NodeFile)
		endpoints.Revoked = n.credentials.Known().Revoked()
	}
	return endpoints
}

// dialEtcd returns a client of the one member at addr. It connects on first use.
func (n *network) dialEtcd(addr string) (*clientv3.Client, error) {
	retry := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.5, Jitter: 0.2, MaxDelay: time.Second}
	return clientv3.New(clientv3.Config{
		Endpoints:          []string{n.url(addr, etcdClientPort)},
		TLS:                n.tls,
		MaxCallSendMsgSize: 8 << 20,
		Logger:             zap.NewNop(),
		DialOptions: []grpc.DialOption{
			grpc.WithChainUnaryInterceptor(n.intercept...),
			grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				return dialer.DialContext(ctx, "tcp", address)
			}),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: retry, MinConnectTimeout: 2 * time.Second}),
		},
	})
}

// call makes one request to the peer port of the node at addr.
func (c *Catalog) call(ctx context.Context, method, addr, path string) ([]byte, error) {
	body, _, err := c.exchange(ctx, method, addr, path)
	return body, err
}

func (c *Catalog) exchange(ctx context.Context, method, addr, path string) ([]byte, http.Header, error) {
	return c.exchangeOn(ctx, c.net, method, addr, path)
}

func (c *Catalog) exchangeOn(ctx context.Context, n *network, method, addr, path string) ([]byte, http.Header, error) {
	req, err := http.NewRequestWithContext(ctx, method, n.url(addr, peerPort)+path, nil)
	if err != nil {
		return nil, nil, err
	}
	if c.State() != nil {
		req.Header.Set(callerHeader, c.cfg.Advertise)
	}
	resp, err := peer.Do(n.client, req)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(io.LimitReader(resp.Body, sealed.MaxSize))
	if err == nil && resp.StatusCode == http.StatusInsufficientStorage {
		err = fmt.Errorf("%s %w", addr, cluster.DiskError(fmt.Sprintf("%.400s", strings.TrimSpace(string(body)))))
	} else if err == nil && resp.StatusCode == http.StatusUnauthorized && c.State() == nil {
		err = refusal{fmt.Errorf("%s says that %.200s", addr, strings.TrimSpace(string(body)))}
	} else if err == nil && resp.StatusCode >= 300 {
		err = fmt.Errorf("%s: %s: %.200s", addr, resp.Status, strings.TrimSpace(string(body)))
	}
	return body, resp.Header, err
}

func (c *Catalog) callJSON(ctx context.Context, method, addr, path string, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	body, err := c.call(ctx, method, addr, path)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, answer)
}

func isTimeout(err error) bool {
	timeout, ok := errors.AsType[net.Error](err)
	return ok && timeout.Timeout()
}

// Get returns what another node's peer port has at a path.
func (c *Catalog) Get(ctx context.Context, node cluster.Node, path string) ([]byte, error) {
	return c.call(ctx, http.MethodGet, node.ClientAddr, path)
}

var errStranger = errors.New("another node is at that address")

// Report asks a node what it holds and owns.
func (c *Catalog) Report(ctx context.Context, node cluster.Node) (cluster.Report, error) {
	var report cluster.Report
	if err := c.callJSON(ctx, http.MethodGet, node.ClientAddr, "/report", &report); err != nil {
		return cluster.Report{}, err
	}
	if report.Node != node.ID {
		return cluster.Report{}, fmt.Errorf("%w: %s answered as %s, not %s", errStranger, node.PeerAddr, c.Map().NameOf(report.Node), node.Name)
	}
	if report.Cluster != c.State().ID {
		return cluster.Report{}, fmt.Errorf("%w: %s answered for another cluster", errStranger, node.PeerAddr)
	}
	return report, nil
}
