package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/internal/uptime"
	"github.com/parcelwise/waybill/client/session"
)

// Config says how to reach a cluster. Only Name and Addrs are required.
type Config struct {
	// Name names the device or server, such as "scanner-17". The client's
	// identity is Name, a slash and a random suffix.
	Name string

	// Addrs lists some nodes, as "host:port" or as URLs. The client starts at a
	// random one and learns the others from it. "https://" turns TLS on. It keeps to its
	// cluster, until most of these addresses lead to one that was restored from it.
	// If they are nodes' own, and not gateways or other names, most of the nodes' addresses must do so too.
	// Dead addresses don't count until its cluster has answered once.
	Addrs []string

	// Cluster is the id on the first line of `waybill status`, or what Client.Cluster has returned. The client then uses only that
	// cluster, or a restore of it. Without it, an outbox keeps to the cluster that its file remembers, and a new client to the first that it reaches.
	Cluster string

	// Direct has the client hold the shard map and connect to each owner, which saves nearly every request a hop
	// between nodes. It is off because that takes a connection to every node, which 60,000 scanners cannot each
	// have: without it the client keeps one, and that node forwards. Turn it on for a hub server, or any other of
	// a few busy clients on good links. See journal/switches.md.
	Direct bool

	// MaxInFlight bounds the requests that are sent and unanswered. The default is 256.
	// A connection takes at most 4,000, and the client sends fewer to a node that says that it is behind. Unless it is 1, requests to shards
	// without an owner, and those that get RESTORING, QUEUE_FULL or LOCKED, take turns at a part of it,
	// and count towards MaxQueued meanwhile. From 3 on, the writes to one shard take at most
	// seven eighths of it, and half once that shard's answers are late.
	MaxInFlight int

	// MaxQueued bounds the requests that wait behind those. One more is
	// refused with ErrQueueFull. The default is 4096. What waits for a slow shard does not count against
	// requests to other shards, so the client may hold up to twice MaxInFlight and MaxQueued together.
	MaxQueued int

	// TLS, if set, secures every connection. An "https://" address sets it with the system's roots, so it is
	// needed only for a cluster's own authority. For its cost, see journal/security.md.
	TLS *tls.Config

	// Token, if set, is presented to every node as a bearer token. To write, Name
	// must be the token's name, or begin with that and a slash.
	Token string

	// RenewToken, if set, is asked for another token when a node finds the
	// current one missing, expired or revoked. Open calls then go on under their
	// ids, and wait while it fails. It should return once ctx ends, which is after 20 s at the latest.
	// It is not waited for after that, and may be called again meanwhile.
	//
	// Without it, or if the new token is refused too, a write that was sent ends
	// in ErrUnknown. Any client with a good token of the same name can Retry it.
	RenewToken func(ctx context.Context) (string, error)

	// ReportExpired makes Retry and Cancel return ErrExpired once the window has closed, and not look the outcome up. It is
	// off because most programs want the outcome. Turn it on in a tool that shows or tests the window itself. See
	// journal/library-under-hard-use.md.
	ReportExpired bool

	// Dialer, if set, opens connections in place of a TCP dial.
	Dialer func(ctx context.Context, addr string) (net.Conn, error)

	// Tap, if set, sees every message and may drop it.
	Tap Tap

	// clock stands in for the device's clock in tests.
	clock func() time.Duration
}

// maxNameSize leaves room in an identity for the slash and the suffix.
const maxNameSize = api.MaxClientSize - 1 - session.SuffixSize

// Check returns the error that New would give for c, without touching the network.
func (c Config) Check() error {
	_, err := c.complete()
	return err
}

// Clone returns a copy of c that later changes to c.Addrs and c.TLS do not reach.
func (c Config) Clone() Config {
	c.Addrs, c.TLS = slices.Clone(c.Addrs), c.TLS.Clone()
	return c
}

// complete checks c, and returns a copy with the defaults filled in.
func (c Config) complete() (Config, error) {
	c = c.Clone()
	switch {
	case c.Name == "" || len(c.Name) > maxNameSize || !utf8.ValidString(c.Name):
		return c, fmt.Errorf("waybill: Config.Name must be 1 to %d bytes of UTF-8", maxNameSize)
	case len(c.Addrs) == 0:
		return c, errors.New("waybill: Config.Addrs is empty")
	case c.Cluster != "" && !session.NamesCluster(c.Cluster):
		return c, errors.New("waybill: Config.Cluster must be an id, as on the first line of waybill status")
	case c.MaxInFlight < 0 || c.MaxQueued < 0:
		return c, errors.New("waybill: Config.MaxInFlight and Config.MaxQueued cannot be negative")
	case strings.ContainsFunc(c.Token, unicode.IsControl):
		return c, errors.New("waybill: Config.Token has a line break or another control character in it")
	}
	c.MaxInFlight = cmp.Or(c.MaxInFlight, 256)
	c.MaxQueued = cmp.Or(c.MaxQueued, 4096)
	if c.Dialer == nil {
		c.Dialer = dialTCP
	}
	if c.clock == nil {
		c.clock = uptime.Now
	}
	return c, c.completeAddrs()
}

func (c *Config) completeAddrs() error {
	for i, given := range c.Addrs {
		addr, secure := strings.CutPrefix(given, "https://")
		if secure && c.TLS == nil {
			c.TLS = &tls.Config{}
		}
		c.Addrs[i] = strings.TrimSuffix(strings.TrimPrefix(addr, "http://"), "/")
		if _, _, err := net.SplitHostPort(c.Addrs[i]); err != nil {
			return fmt.Errorf("waybill: Config.Addrs: %w", err)
		}
	}
	return nil
}
