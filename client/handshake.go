package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
)

const (
	// dialTimeout is what a machine gets to accept a connection, and its node again to answer.
	dialTimeout = 5 * time.Second
	// maxHandshakeSize bounds what is read of the answer to the upgrade.
	maxHandshakeSize = 16 << 10
)

// dialTCP leaves TCP's keep-alives off: they would wake an idle device, and the
// library finds dead connections by itself.
func dialTCP(ctx context.Context, addr string) (net.Conn, error) {
	return (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", addr)
}

func (c *Client) openSocket(addr string) (socket net.Conn, took time.Duration, err error) {
	ctx, cancel := context.WithTimeout(c.life, dialTimeout)
	defer cancel()
	began := time.Now()
	socket, err = c.config.Dialer(ctx, addr)
	return socket, time.Since(began), err
}

// connectWith opens a stream to n. It returns a *RefusedError if n refuses the token.
func (c *Client) connectWith(n *node, token string) (*link, error) {
	socket, roundTrip, err := c.openSocket(n.addr)
	if err != nil {
		return nil, err
	}
	// TLS and the upgrade take a round trip each, and on a bad network that is seconds.
	ctx, cancel := context.WithTimeout(c.life, dialTimeout+2*roundTrip)
	defer cancel()
	c.handshakes.Add(1)
	defer c.handshakes.Add(-1)
	l := &link{client: c, node: n, socket: socket, stream: socket, probeAt: never}
	if config := c.config.TLS; config != nil {
		if config.ServerName == "" {
			config = config.Clone()
			config.ServerName, _, _ = net.SplitHostPort(n.addr)
		}
		l.stream = tls.Client(socket, config)
	}

	unwatch := context.AfterFunc(ctx, l.Break)
	began := c.config.clock()
	err = l.upgrade(token)
	l.roundTrip = min(c.config.clock()-began, dialTimeout)
	if !unwatch() {
		err = ctx.Err()
	}
	if err != nil {
		l.Break()
		return nil, fmt.Errorf("opening a stream to %s: %w", n.addr, err)
	}
	return l, nil
}

func (l *link) upgrade(token string) error {
	request := "GET " + api.StreamPath + " HTTP/1.1\r\nHost: " + l.node.addr +
		"\r\nConnection: Upgrade\r\nUpgrade: " + api.StreamProtocol + "\r\n"
	if token != "" {
		request += "Authorization: Bearer " + token + "\r\n"
	}
	if _, err := io.WriteString(l.stream, request+"\r\n"); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(io.LimitReader(l.stream, maxHandshakeSize), minReadBuffer)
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
		if reader.Buffered() > 0 {
			l.early, _ = reader.Peek(reader.Buffered())
		}
		return nil
	case http.StatusUnauthorized:
		return refused(api.Refusal(api.Cause_UNAUTHENTICATED, reasonIn(response)))
	case http.StatusForbidden:
		return refused(api.Refusal(api.Cause_FORBIDDEN, reasonIn(response)))
	default:
		return fmt.Errorf("the node answered: %s", reasonIn(response))
	}
}

func reasonIn(response *http.Response) string {
	body, _ := io.ReadAll(response.Body)
	var answer api.Answer
	if protojson.Unmarshal(body, &answer) == nil && answer.Reason != "" {
		return answer.Reason
	}
	return strings.TrimSpace(response.Status + " " + string(body))
}
