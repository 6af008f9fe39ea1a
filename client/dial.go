package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client/session"
	"github.com/parcelwise/waybill/internal/base/byname"
)

const (
	// dialTimeout is what a machine gets to accept a connection, and its node again to answer.
	dialTimeout = 5 * time.Second
	// startWait is how many seconds of the latter a node that is starting may take, if the dial is patient.
	startWait = "3"
	// maxHandshakeSize bounds what is read of the answer to the upgrade.
	maxHandshakeSize = 16 << 10
)

// dialTCP leaves TCP's keep-alives off: they would wake an idle device, and the
// library finds dead connections by itself.
func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return (&byname.Dialer{Dialer: net.Dialer{KeepAlive: -1}}).DialContext(ctx, "tcp", addr)
}

// Dial implements [session.Host]. The goroutine that dials goes on to read.
func (d *driver) Dial(dial *session.Dial) (cancel func()) {
	ctx, cancel := context.WithCancel(context.Background())
	dial.Compared, dial.Known = d.toCanvass(dial.Addr), d.session.Cluster()
	d.goroutines.Go(func() {
		began := time.Now()
		c, err := d.dialer.connect(ctx, dial, func() {
			now := d.lock()
			defer d.unlock()
			d.session.Accepted(now, dial)
		})
		if err == nil {
			if err = d.canvass(ctx, dial, time.Since(began)); err != nil {
				c.Close()
			}
		}
		cancel()
		if err != nil {
			d.dialFailed(dial, err)
			return
		}
		c.driver = d
		c.link = d.session.Dialled(d.lock(), dial, c, c.roundTrip)
		d.refusers = nil
		d.unlock()
		if c.link != nil {
			c.read()
		}
	})
	return cancel
}

func (d *driver) dialFailed(dial *session.Dial, err error) {
	now := d.lock()
	defer d.unlock()
	if refusal, ok := errors.AsType[*RefusedError](err); ok && !d.session.Connected() && d.isFinal(dial.Addr, refusal) {
		d.refuseAll(refusal)
	}
	d.session.DialFailed(now, dial, err)
}

// isFinal notes a refusal, and reports whether to take it for the cluster's. The dials go round the addresses,
// so one that refuses again has found no other that will answer.
func (d *driver) isFinal(addr string, refusal *RefusedError) bool {
	if refusal.Cause != api.Cause_UNAUTHENTICATED || slices.Contains(d.refusers, addr) {
		return true
	}
	_, addrs := d.session.Addrs()
	d.refusers = append(d.refusers, addr)
	return len(d.refusers) > min(len(addrs)-1, secondOpinions)
}

// dialer opens streams, and holds the client's current token.
type dialer struct {
	config *Config
	// renewing is full through a renewal, so that dials which are refused together renew once.
	renewing chan struct{}
	mu       sync.Mutex
	token    string
}

func (d *dialer) openSocket(ctx context.Context, addr string) (socket net.Conn, took time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	began := time.Now()
	socket, err = d.config.Dialer(ctx, addr)
	if tcp, ok := socket.(interface{ SetLinger(int) error }); ok && err == nil {
		// Once a connection is closed, its requests have gone another way or were given up.
		// The kernel must not keep them, to deliver them ahead of new ones when a cut heals.
		_ = tcp.SetLinger(0) // The stream works without.
	}
	return socket, time.Since(began), err
}

// connectWith opens a stream. It returns a *RefusedError if the node refuses the token.
func (d *dialer) connectWith(ctx context.Context, dial *session.Dial, token string, accepted func()) (*conn, error) {
	addr := dial.Addr
	socket, roundTrip, err := d.openSocket(ctx, addr)
	if err != nil {
		return nil, err
	}
	accepted()
	// TLS and the upgrade take a round trip each, and on a bad network that is seconds.
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+2*roundTrip)
	defer cancel()
	c := &conn{addr: addr, socket: &countedSocket{Conn: socket}}
	c.stream = c.socket
	if config := d.config.TLS; config != nil {
		if config.ServerName == "" {
			config = config.Clone()
			config.ServerName, _, _ = net.SplitHostPort(addr)
		}
		c.stream = tls.Client(c.socket, config)
	}

	unwatch := context.AfterFunc(ctx, c.Close)
	began := time.Now()
	err = c.upgrade(token, dial)
	c.roundTrip = time.Since(began)
	if !unwatch() {
		err = ctx.Err()
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("opening a stream to %s: %w", addr, err)
	}
	return c, nil
}

func (c *conn) upgrade(token string, dial *session.Dial) error {
	request := "GET " + api.StreamPath + " HTTP/1.1\r\nHost: " + c.addr +
		"\r\nConnection: Upgrade\r\nUpgrade: " + api.StreamProtocol + "\r\n"
	if token != "" {
		request += "Authorization: Bearer " + token + "\r\n"
	}
	if dial.Named != "" {
		request += api.LineageHeader + ": " + dial.Named + "\r\n"
	}
	if dial.Known != "" {
		request += api.KnownHeader + ": " + dial.Known + "\r\n"
	}
	if len(dial.Compared) > 0 {
		request += api.AddressesHeader + ": " + strings.Join(dial.Compared, ",") + "\r\n"
	}
	if dial.Direct {
		request += api.HintsHeader + ": true\r\n"
	}
	if dial.Patient {
		request += "Prefer: wait=" + startWait + "\r\n"
	}
	if _, err := io.WriteString(c.stream, request+"\r\n"); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(io.LimitReader(c.stream, maxHandshakeSize), minReadBuffer)
	response, err := http.ReadResponse(reader, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusSwitchingProtocols:
		if got := response.Header.Get("Upgrade"); !strings.EqualFold(got, api.StreamProtocol) {
			return fmt.Errorf("the node speaks %q, not %s", got, api.StreamProtocol)
		}
		dial.Cluster, dial.Lineage = response.Header.Get(api.ClusterHeader), response.Header.Get(api.LineageHeader)
		dial.Source = response.Header.Get(api.SourceHeader)
		dial.Listed, dial.Unrelated = response.Header.Get(api.ListedHeader) != "", response.Header.Get(api.UnrelatedHeader) != ""
		if reader.Buffered() > 0 {
			c.early, _ = reader.Peek(reader.Buffered())
		}
		return nil
	default:
		return failureOf(response, token)
	}
}

// errGatewayWantsToken ends no call, but a new token may help.
var errGatewayWantsToken = errors.New("it may want another token")

// failureOf returns a *RefusedError only for a node's own word. A gateway may send any status.
func failureOf(response *http.Response, token string) error {
	body, _ := io.ReadAll(response.Body)
	var answer api.Answer
	if (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(body, &answer) == nil && answer.Reason != "" {
		switch invalid := answer.Outcome == api.Outcome_INVALID; {
		case invalid && response.StatusCode == http.StatusUnauthorized:
			return refused(api.Refusal(api.Cause_UNAUTHENTICATED, answer.Reason))
		case invalid && response.StatusCode == http.StatusForbidden:
			return refused(api.Refusal(api.Cause_FORBIDDEN, answer.Reason))
		}
		return fmt.Errorf("the node answered: %s", answer.Reason)
	}
	text := strings.TrimSpace(response.Status + " " + string(body))
	if token != "" {
		text = strings.ReplaceAll(text, token, "(the token)") // A page may quote the request.
	}
	if response.StatusCode == http.StatusUnauthorized {
		return fmt.Errorf("the address answered: %.200s: %w", text, errGatewayWantsToken)
	}
	return fmt.Errorf("the address answered: %.200s", text)
}
