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
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
)

const (
	// changesPatience is what a node gets besides the wait, to begin its answer. It may itself have to give up on others.
	changesPatience = 5 * time.Second
	// pageTime is what a node allows for sending a page. After a slower one, pages are asked to be smaller, down to leastPageSize.
	pageTime, leastPageSize = 30 * time.Second, 16 << 10
	// maxPageSize bounds what is read.
	maxPageSize = 2 * api.MaxChangesSize
)

// A changeSource asks for pages over HTTP. On the client's stream, the answers to writes would wait behind them.
type changeSource struct {
	client    *Client
	http      *http.Transport
	onTrouble func(error)
	// turn picks the address.
	turn int
}

func newChangeSource(c *Client, onTrouble func(error)) *changeSource {
	config := &c.driver.config
	return &changeSource{client: c, onTrouble: onTrouble, turn: rand.N(len(config.Addrs)), http: &http.Transport{
		DialContext:     func(ctx context.Context, _, addr string) (net.Conn, error) { return config.Dialer(ctx, addr) },
		TLSClientConfig: config.TLS, TLSHandshakeTimeout: dialTimeout,
	}}
}

// fetch goes from node to node until one answers, or refuses for good. It returns the page without its changes, and all of it encoded.
func (s *changeSource) fetch(ctx context.Context, request *api.ChangesRequest) (*api.ChangePage, []byte, error) {
	dialer, renewed := &s.client.driver.dialer, false
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, time.Second) {
		dialer.mu.Lock()
		token := dialer.token
		dialer.mu.Unlock()
		page, body, err := s.ask(ctx, request, token)
		if err == nil || errors.Is(err, ErrClosed) {
			return page, body, err
		}
		if refusal, ok := errors.AsType[*RefusedError](err); ok {
			if refusal.Cause != api.Cause_UNAUTHENTICATED || dialer.config.RenewToken == nil || renewed {
				return nil, nil, err
			}
			if _, err = dialer.renew(ctx, token); err == nil {
				renewed = true
				continue
			}
		}
		if s.turn++; s.onTrouble != nil && ctx.Err() == nil {
			s.onTrouble(err)
		}
		// An idle client would not learn that the nodes have changed.
		pausing, cancel := context.WithTimeout(ctx, pause)
		_ = s.client.Connect(pausing) // The next request shows whether that has helped.
		<-pausing.Done()
		cancel()
		if ctx.Err() != nil {
			return nil, nil, unansweredRead(fmt.Errorf("%w: %v", ctx.Err(), err))
		}
	}
}

// ask returns a *RefusedError only for a node's INVALID.
func (s *changeSource) ask(ctx context.Context, request *api.ChangesRequest, token string) (*api.ChangePage, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, request.Wait()+changesPatience+pageTime)
	defer cancel()
	sent := api.AppendMessage(nil, request)
	late := time.AfterFunc(request.Wait()+changesPatience, cancel)
	response, err := s.post(ctx, sent, token)
	if !late.Stop() && err != nil {
		err = errors.New("a node did not answer in time")
	}
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	began := time.Now()
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxPageSize)+bytes.MinRead))
	_, err = body.ReadFrom(io.LimitReader(response.Body, maxPageSize))
	if took := time.Since(began); took > pageTime/3 {
		request.MaxBytes = max(request.MaxBytes/4, leastPageSize)
	} else if took < quickPage && body.Len() > request.Size()/2 {
		request.MaxBytes = min(2*request.MaxBytes, api.MaxChangesSize)
	}
	if err != nil {
		return nil, nil, err
	}
	if response.StatusCode == http.StatusOK && response.Header.Get("Content-Type") == api.ProtobufType {
		page, err := withoutChanges(body.Bytes())
		return page, body.Bytes(), err
	}
	var answer api.Answer
	isAnswer := protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body.Bytes(), &answer) == nil
	if isAnswer && answer.Outcome == api.Outcome_INVALID && (answer.Checksum == "" || answer.Checksum == api.Checksum(sent)) {
		return nil, nil, refused(&answer)
	}
	return nil, nil, failureOf(&http.Response{Status: response.Status, StatusCode: response.StatusCode, Body: io.NopCloser(body)}, token)
}

func (s *changeSource) post(ctx context.Context, body []byte, token string) (*http.Response, error) {
	d := s.client.driver
	d.lock()
	cluster, addrs := d.session.Addrs()
	closed := d.session.Closed()
	if d.unlock(); closed {
		return nil, unansweredRead(ErrClosed)
	}
	scheme := "http://"
	if d.config.TLS != nil {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, scheme+addrs[s.turn%len(addrs)]+api.ChangesPath, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", api.ProtobufType)
	request.Header.Set(api.ClusterHeader, cluster)
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return s.http.RoundTrip(request)
}

// withoutChanges decodes only the rest of a page, so that the next can be asked for at once.
func withoutChanges(body []byte) (*api.ChangePage, error) {
	const changesField = 1
	var rest []byte
	for len(body) > 0 {
		field, _, size := protowire.ConsumeField(body)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if field != changesField {
			rest = append(rest, body[:size]...)
		}
		body = body[size:]
	}
	page := new(api.ChangePage)
	if err := page.UnmarshalVT(rest); err != nil || page.Cursor == "" {
		return nil, errors.Join(errors.New("the answer is no page of changes"), err)
	}
	return page, nil
}
