package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
)

const (
	// pagePatience is what a node gets besides any wait, to begin its answer. It may itself have to give up on others.
	pagePatience = 5 * time.Second
	// pageTime is what a node allows for sending a page.
	pageTime = 30 * time.Second
	// pageIdle is how long a connection is kept for the next page. It counts among the few that a token may have.
	pageIdle = 5 * time.Second
)

// A pageSource asks for pages over HTTP. On the client's stream, the answers to writes would wait behind them.
type pageSource struct {
	client    *Client
	http      *http.Transport
	onTrouble func(error)
	// turn picks the address.
	turn atomic.Int64
}

func newPageSource(c *Client, onTrouble func(error)) *pageSource {
	config := &c.driver.config
	s := &pageSource{client: c, onTrouble: onTrouble, http: &http.Transport{
		DialContext:     func(ctx context.Context, _, addr string) (net.Conn, error) { return config.Dialer(ctx, addr) },
		TLSClientConfig: config.TLS, TLSHandshakeTimeout: dialTimeout, IdleConnTimeout: pageIdle,
	}}
	s.turn.Store(int64(rand.Int32()))
	return s
}

// retry goes from node to node until one answers, or refuses for good.
func (s *pageSource) retry(ctx context.Context, ask func(token string) error) error {
	dialer, renewed := &s.client.driver.dialer, false
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		dialer.mu.Lock()
		token := dialer.token
		dialer.mu.Unlock()
		turn := s.turn.Load()
		err := ask(token)
		if err == nil || errors.Is(err, ErrClosed) {
			return err
		}
		if refusal, ok := errors.AsType[*RefusedError](err); ok {
			if refusal.Cause != api.Cause_UNAUTHENTICATED || dialer.config.RenewToken == nil || renewed {
				return err
			}
			if _, err = dialer.renew(ctx, token); err == nil {
				renewed = true
				continue
			}
		}
		renewed = false // An outage may outlast the new token too.
		if s.turn.CompareAndSwap(turn, turn+1); s.onTrouble != nil && ctx.Err() == nil {
			s.onTrouble(err)
		}
		// An idle client would not learn that the nodes have changed.
		pausing, cancel := context.WithTimeout(ctx, pause)
		_ = s.client.Connect(pausing) // The next request shows whether that has helped.
		<-pausing.Done()
		cancel()
		if ctx.Err() != nil {
			return unansweredRead(fmt.Errorf("%w: %v", ctx.Err(), err))
		}
	}
}

// send returns a response whose body is still to be read, and what to call after that. The node may wait for so long by itself.
func (s *pageSource) send(ctx context.Context, method, target string, body []byte, token string, wait time.Duration) (*http.Response, func(), error) {
	cluster, urls, err := s.nodes()
	if err != nil {
		return nil, nil, err
	}
	turn, heard := s.turn.Load(), new(atomic.Bool)
	request, err := http.NewRequest(method, urls[turn%int64(len(urls))]+target, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("Content-Type", api.ProtobufType)
	request.Header.Set(api.ClusterHeader, cluster)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}

	ctx, cancel := context.WithTimeout(ctx, wait+pagePatience+pageTime)
	asking, abandon := context.WithCancelCause(ctx)
	go func() { abandon(s.awaitSilence(ctx, urls, turn, wait, heard)) }()
	late := time.AfterFunc(wait+pagePatience, cancel)
	response, err := s.http.RoundTrip(request.WithContext(asking))
	if !late.Stop() && err != nil {
		err = errors.New("a node did not answer in time")
	}
	if err != nil {
		cancel()
		return nil, nil, err
	}
	response.Body = heardBody{response.Body, heard}
	return response, func() {
		response.Body.Close()
		cancel()
	}, nil
}

func (s *pageSource) nodes() (cluster string, urls []string, _ error) {
	d := s.client.driver
	d.lock()
	cluster, addrs := d.session.Addrs()
	closed := d.session.Closed()
	if d.unlock(); closed {
		return "", nil, unansweredRead(ErrClosed)
	}
	scheme := "http://"
	if d.config.TLS != nil {
		scheme = "https://"
	}
	for _, addr := range addrs {
		urls = append(urls, scheme+addr)
	}
	return cluster, urls, nil
}

// noPage returns a *RefusedError only for a node's INVALID.
func noPage(response *http.Response, body, sent []byte, token string) error {
	var answer api.Answer
	isAnswer := protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, &answer) == nil
	if isAnswer && answer.Outcome == api.Outcome_INVALID && (answer.Checksum == "" || answer.Checksum == api.Checksum(sent)) {
		return refused(&answer)
	}
	return failureOf(&http.Response{Status: response.Status, StatusCode: response.StatusCode, Body: io.NopCloser(bytes.NewReader(body))}, token)
}
