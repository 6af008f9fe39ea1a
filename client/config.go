package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
)

// Config says how to reach a cluster. Only Name and Addrs are required.
type Config struct {
	// Name names the device or server, such as "scanner-17". The client's
	// identity is Name, a slash and a random suffix.
	Name string

	// Addrs lists some nodes, as "host:port" or "http://host:port". The client
	// starts at a random one and learns the others from it.
	Addrs []string

	// Direct is for hub servers: the client holds the shard map and connects to
	// each owner. Otherwise it keeps one connection, as a scanner should, and
	// that node forwards.
	Direct bool

	// MaxInFlight bounds the requests that are sent and unanswered. The default is 256.
	MaxInFlight int

	// MaxQueued bounds the requests that wait behind those. One more is
	// refused with ErrQueueFull. The default is 4096.
	MaxQueued int

	// TLS, if set, secures every connection.
	TLS *tls.Config

	// Token, if set, is presented to every node as a bearer token.
	Token string

	// Dialer, if set, opens connections in place of a TCP dial.
	Dialer func(ctx context.Context, addr string) (net.Conn, error)

	// Tap, if set, sees every message and may drop it.
	Tap Tap
}

// complete checks c and fills in the defaults.
func (c Config) complete() (Config, error) {
	switch {
	case c.Name == "":
		return c, errors.New("waybill: Config.Name is missing")
	case len(c.Addrs) == 0:
		return c, errors.New("waybill: Config.Addrs is empty")
	case c.MaxInFlight < 0 || c.MaxQueued < 0:
		return c, errors.New("waybill: Config.MaxInFlight and Config.MaxQueued cannot be negative")
	}
	c.MaxInFlight = cmp.Or(c.MaxInFlight, 256)
	c.MaxQueued = cmp.Or(c.MaxQueued, 4096)
	addrs := make([]string, len(c.Addrs))
	for i, addr := range c.Addrs {
		addrs[i] = strings.TrimSuffix(strings.TrimPrefix(addr, "http://"), "/")
	}
	c.Addrs = addrs
	return c, nil
}
