package drill

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// ask sends one request to one node over HTTP, once, and records it. It returns
// nil if no answer came before ctx ended.
func (p *prober) ask(ctx context.Context, kind trace.Kind, n *node, request *api.Request) *api.Response {
	if ctx.Err() != nil {
		return nil
	}
	x := trace.Exchange{Kind: kind, Sent: time.Now(), Node: n.Name, Attempts: 1, Request: request}
	if response, body, err := p.fetch(ctx, n, request); err == nil {
		x.Status = response.StatusCode
		x.Response, err = decodeResponse(request, response.StatusCode, body)
		if err != nil {
			p.complain("%s answered %v with status %d and %.200q: %v", n.Name, request, x.Status, body, err)
		} else if x.Status == http.StatusServiceUnavailable && response.Header.Get("Retry-After") == "" {
			p.complain("%s answered %v with 503 and no Retry-After", n.Name, request)
		}
	}
	x.Received = time.Now()
	p.trace.Record(x)
	return x.Response
}

func (p *prober) fetch(ctx context.Context, n *node, request *api.Request) (*http.Response, []byte, error) {
	path, query, message := encodeRequest(request)
	return p.exchange(ctx, n, path, query, message)
}

// exchange makes a POST if there is a message, and else a GET.
func (p *prober) exchange(ctx context.Context, n *node, path string, query url.Values, message proto.Message) (*http.Response, []byte, error) {
	method, body := http.MethodGet, []byte(nil)
	if message != nil {
		method, body = http.MethodPost, []byte(protojson.Format(message))
	}
	r, err := http.NewRequestWithContext(ctx, method, n.URL()+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	r.URL.RawQuery = query.Encode()
	p.authorize(r)
	response, err := p.web.Do(r)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, 4*api.MaxFrameSize))
	return response, body, err
}

func encodeRequest(request *api.Request) (path string, query url.Values, body proto.Message) {
	query = url.Values{"key": {request.Key()}}
	if millis := request.MaxStaleMillis(); millis != 0 {
		query.Set("max_stale", fmt.Sprint(millis, "ms"))
	}
	switch r := request.Request.(type) {
	case *api.Request_Write:
		return "/v1/write", nil, r.Write
	case *api.Request_Cancel:
		return "/v1/cancel", nil, r.Cancel
	case *api.Request_Outcome:
		query.Set("client", r.Outcome.Client)
		query.Set("seq", strconv.FormatUint(r.Outcome.Seq, 10))
		return "/v1/outcome", query, nil
	case *api.Request_History:
		query.Set("field", r.History.Field)
		query.Set("from", fmt.Sprint(r.History.From))
		query.Set("limit", fmt.Sprint(r.History.Limit))
		return "/v1/history", query, nil
	case *api.Request_Route:
		return "/v1/route", query, nil
	}
	return "/v1/record", query, nil
}

func decodeResponse(request *api.Request, status int, body []byte) (*api.Response, error) {
	var message proto.Message
	response := new(api.Response)
	switch {
	case status == http.StatusNotFound:
		response.Response = &api.Response_NotFound{NotFound: new(api.Empty)}
		return response, nil
	case status == http.StatusOK && request.GetRecord() != nil:
		record := new(api.Record)
		message, response.Response = record, &api.Response_Record{Record: record}
	case status == http.StatusOK && request.GetHistory() != nil:
		page := new(api.HistoryPage)
		message, response.Response = page, &api.Response_History{History: page}
	default:
		answer := new(api.Answer)
		message, response = answer, answer.Response()
	}
	if err := (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(body, message); err != nil {
		return nil, err
	}
	return response, nil
}

// route asks n who owns key. It returns nil if n cannot say in time.
func (p *prober) route(ctx context.Context, n *node, key string) *api.Route {
	ctx, cancel := context.WithTimeout(ctx, attemptPatience)
	defer cancel()
	response, body, err := p.fetch(ctx, n, &api.Request{Request: &api.Request_Route{Route: &api.KeyRequest{Key: key}}})
	route := new(api.Route)
	if err != nil || response.StatusCode != http.StatusOK || protojson.Unmarshal(body, route) != nil {
		return nil
	}
	return route
}

func writing(w *api.WriteRequest) *api.Request {
	return &api.Request{Request: &api.Request_Write{Write: w}}
}

func idOf(w *api.WriteRequest) *api.WriteID {
	return &api.WriteID{Client: w.Client, Seq: w.Seq, Key: w.Key}
}

func cancelling(w *api.WriteRequest) *api.Request {
	return &api.Request{Request: &api.Request_Cancel{Cancel: idOf(w)}}
}

func lookingUp(w *api.WriteRequest) *api.Request {
	return &api.Request{Request: &api.Request_Outcome{Outcome: idOf(w)}}
}

func reading(key string) *api.Request {
	return &api.Request{Request: &api.Request_Record{Record: &api.KeyRequest{Key: key}}}
}

func paging(key string, from uint64, limit uint32) *api.Request {
	return &api.Request{Request: &api.Request_History{History: &api.HistoryRequest{Key: key, Field: probeHistory, From: from, Limit: limit}}}
}
