package client

import (
	"bytes"
	"cmp"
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
	// secondOpinions is how many other addresses are tried once a node has refused the token. It may lack a new key.
	secondOpinions = 3
)

// A pageSource asks for pages over HTTP. On the client's stream, the answers to writes would wait behind them.
type pageSource struct {
	// cluster is the one that a canvass has found, for as long as the session knows of none. The driver's lock guards it.
	cluster   string
	client    *Client
	http      *ownAnswers
	onTrouble func(error)
	// turn picks the address. It is -1 before the first request.
	turn atomic.Int64
	// sent is the turn of the last request.
	sent atomic.Int64
}

func newPageSource(c *Client, onTrouble func(error)) *pageSource {
	config := &c.driver.config
	s := &pageSource{client: c, onTrouble: onTrouble, http: &ownAnswers{Transport: &http.Transport{
		DialContext:     func(ctx context.Context, _, addr string) (net.Conn, error) { return config.Dialer(ctx, addr) },
		TLSClientConfig: config.TLS, TLSHandshakeTimeout: dialTimeout, IdleConnTimeout: pageIdle,
	}}}
	s.turn.Store(-1)
	return s
}

// retry goes from node to node until one answers, or refuses for good.
// It starts where the client's stream is, and returns there at every other try, as a gateway may be the only way in.
func (s *pageSource) retry(ctx context.Context, ask func(token string) error) error {
	dialer, renewed := &s.client.driver.dialer, false
	if home, count := s.home(); home >= 0 {
		s.turn.CompareAndSwap(-1, home)
	} else {
		s.turn.CompareAndSwap(-1, rand.Int64N(count))
	}
	var distrust error
	for pause, further, opinions := 20*time.Millisecond, s.turn.Load(), int64(0); ; pause = min(2*pause, time.Second) {
		token := dialer.presentToken()
		turn := s.turn.Load()
		err := ask(token)
		if err == nil || errors.Is(err, ErrClosed) {
			return err
		}
		switch refusal, refused := errors.AsType[*RefusedError](err); {
		case !refused:
			renewed = false // An outage may outlast the new token too.
		case refusal.Cause != api.Cause_UNAUTHENTICATED:
			return err
		case dialer.config.RenewToken == nil:
			distrust = err
		default:
			if _, failure := dialer.renew(ctx, token); failure != nil {
				err, distrust, opinions, renewed = failure, nil, 0, false // A better token may yet come.
			} else if renewed {
				distrust = err
			} else {
				renewed = true
				continue
			}
		}
		next, count := s.home()
		if distrust != nil {
			if opinions++; opinions > min(count-1, secondOpinions) {
				return distrust
			}
		}
		if next < 0 || next == turn%count || opinions > 1 {
			if further++; further%count == turn%count {
				further++
			}
			next = further % count
		}
		if s.turn.CompareAndSwap(turn, next); s.onTrouble != nil && ctx.Err() == nil {
			s.onTrouble(err)
		}
		// An idle client would not learn that the nodes have changed.
		pausing, cancel := context.WithTimeout(ctx, pause)
		_ = s.client.Connect(pausing) // The next request shows whether that has helped.
		<-pausing.Done()
		cancel()
		if ctx.Err() != nil {
			return cmp.Or(distrust, unansweredRead(fmt.Errorf("%w: %v", ctx.Err(), err)))
		}
	}
}

// leaveHome gives the turn to some other node, if that can be reached. A token may have only a few connections to each,
// and consumers that were given one address all have their streams there.
func (s *pageSource) leaveHome(ctx context.Context) {
	home, _ := s.home()
	urls, _ := s.nodes()
	if home < 0 || len(urls) < 2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pagePatience)
	defer cancel()
	count := int64(len(urls))
	if other := (home + 1 + rand.Int64N(count-1)) % count; s.probe(ctx, urls[other]) == http.StatusOK {
		s.turn.CompareAndSwap(home, other)
	}
}

// home returns the turn of the address that the client's stream goes to, or -1, and the number of addresses.
func (s *pageSource) home() (turn, count int64) {
	d := s.client.driver
	d.lock()
	defer d.unlock()
	_, addrs := d.session.Addrs()
	return int64(d.session.Home()), int64(len(addrs))
}

// send returns a response whose body is still to be read, and what to call after that. The node may wait for so long by itself.
func (s *pageSource) send(ctx context.Context, method, target string, body []byte, token string, wait time.Duration) (*http.Response, func(), error) {
	urls, err := s.nodes()
	if err != nil {
		return nil, nil, err
	}
	turn, heard := s.turn.Load(), new(atomic.Bool)
	if s.sent.Swap(turn) != turn {
		s.http.CloseIdleConnections() // They count at the node that was left.
	}
	request, err := http.NewRequest(method, urls[turn%int64(len(urls))]+target, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("Content-Type", api.ProtobufType)
	check := s.aim(request)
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
	if err == nil {
		if err = check(ctx, response); err != nil {
			response.Body.Close()
		}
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

func (s *pageSource) nodes() (urls []string, _ error) {
	d := s.client.driver
	d.lock()
	_, addrs := d.session.Addrs()
	closed := d.session.Closed()
	if d.unlock(); closed {
		return nil, unansweredRead(ErrClosed)
	}
	scheme := "http://"
	if d.config.TLS != nil {
		scheme = "https://"
	}
	for _, addr := range addrs {
		urls = append(urls, scheme+addr)
	}
	return urls, nil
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
