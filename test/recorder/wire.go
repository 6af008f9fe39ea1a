//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
)

var dialer = &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientIP)}, Timeout: 2 * time.Second}
var web = &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 200}

func dial(ctx context.Context, addr string) (net.Conn, error) {
	return dialer.DialContext(ctx, "tcp", addr)
}

func anyNode() *node { return oneOf(members()...) }

// ask sends one copy of a request by some protocol, and records it. Nil is silence.
func ask(who string, n *node, req *api.Request, patience time.Duration) *api.Response {
	return askVia([]string{"http", "grpc", "stream", "stream"}[rand.IntN(4)], who, n, req, patience)
}

func askVia(via, who string, n *node, req *api.Request, patience time.Duration) *api.Response {
	x := rec.begin(via, n.id, who, req)
	resp, code, err := exchange(via, n, req, patience)
	if err != nil {
		rec.end(x, nil, code, err.Error())
		return nil
	}
	rec.end(x, resp, code, "")
	return resp
}

// send is askVia without a line in the record.
func send(via string, n *node, req *api.Request, patience time.Duration) *api.Response {
	resp, _, _ := exchange(via, n, req, patience)
	return resp
}

func exchange(via string, n *node, req *api.Request, patience time.Duration) (resp *api.Response, code int, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), patience+req.GetHistory().Wait())
	defer cancel()
	switch via {
	case "http":
		resp, code, err = byHTTP(ctx, n, req)
	case "grpc":
		resp, err = byGRPC(ctx, n, req)
	default:
		resp, err = byStream(ctx, n, req)
	}
	return resp, code, err
}

func answered(a *api.Answer) *api.Response {
	return &api.Response{Now: a.Now, Response: &api.Response_Answer{Answer: a}}
}

func notFound() *api.Response {
	return &api.Response{Response: &api.Response_NotFound{NotFound: &api.Empty{}}}
}

func wrap(m proto.Message) *api.Response {
	switch m := m.(type) {
	case *api.Record:
		return &api.Response{Response: &api.Response_Record{Record: m}}
	case *api.HistoryPage:
		return &api.Response{Response: &api.Response_History{History: m}}
	}
	return answered(m.(*api.Answer))
}

func byHTTP(ctx context.Context, n *node, req *api.Request) (*api.Response, int, error) {
	method, path, q, body, into := "GET", "", url.Values{}, []byte(nil), proto.Message(new(api.Answer))
	set := func(name string, v any) {
		if s := fmt.Sprint(v); s != "0" && s != "" && s != "0s" {
			q.Set(name, s)
		}
	}
	switch r := req.Request.(type) {
	case *api.Request_Write:
		method, path, body = "POST", "write", must(protojson.Marshal(r.Write))
	case *api.Request_Cancel:
		method, path, body = "POST", "cancel", must(protojson.Marshal(r.Cancel))
	case *api.Request_Outcome:
		path = "outcome"
		set("client", r.Outcome.Client)
		set("seq", r.Outcome.Seq)
		set("lineage", r.Outcome.Lineage)
	case *api.Request_Record:
		path, into = "record", new(api.Record)
	case *api.Request_History:
		path, into = "history", new(api.HistoryPage)
		h := r.History
		set("field", h.Field)
		set("from", h.From)
		set("limit", h.Limit)
		set("last", h.Last)
		set("wait", h.Wait())
		set("cursor", h.Cursor)
		if h.NewestFirst() {
			set("order", "newest")
		}
	}
	if method == "GET" {
		set("key", req.Key())
		set("max_stale", time.Duration(req.MaxStaleMillis())*time.Millisecond)
		path += "?" + q.Encode()
	}
	r, err := web.RoundTrip(must(http.NewRequestWithContext(ctx, method, "http://"+n.addr()+"/v1/"+path, bytes.NewReader(body))))
	if err != nil {
		return nil, 0, err
	}
	defer r.Body.Close()
	text, err := io.ReadAll(r.Body)
	switch {
	case err != nil:
		return nil, 0, err
	case r.StatusCode == 404:
		return notFound(), 404, nil
	case r.StatusCode == 503 && r.Header.Get("Retry-After") == "":
		return nil, 503, fmt.Errorf("no Retry-After: %s", text)
	case r.StatusCode != 200:
		into = new(api.Answer)
	}
	if err := protojson.Unmarshal(text, into); err != nil {
		return nil, r.StatusCode, fmt.Errorf("%w: %s", err, text)
	}
	return wrap(into), r.StatusCode, nil
}

var channels sync.Map

func channelTo(n *node) *grpc.ClientConn {
	channel, ok := channels.Load(n)
	if !ok {
		channel, _ = channels.LoadOrStore(n, must(grpc.NewClient("passthrough:///"+n.addr(), grpc.WithContextDialer(dial),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithConnectParams(grpc.ConnectParams{
				Backoff: backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1.5, MaxDelay: time.Second}, MinConnectTimeout: 2 * time.Second}))))
	}
	return channel.(*grpc.ClientConn)
}

func byGRPC(ctx context.Context, n *node, req *api.Request) (*api.Response, error) {
	var method string
	var in, out proto.Message = nil, new(api.Answer)
	switch r := req.Request.(type) {
	case *api.Request_Write:
		method, in = "Write", r.Write
	case *api.Request_Cancel:
		method, in = "Cancel", r.Cancel
	case *api.Request_Outcome:
		method, in = "GetOutcome", r.Outcome
	case *api.Request_Record:
		method, in, out = "GetRecord", r.Record, new(api.Record)
	case *api.Request_History:
		method, in, out = "GetHistory", r.History, new(api.HistoryPage)
	}
	err := channelTo(n).Invoke(ctx, "/waybill.v1.Waybill/"+method, in, out)
	if err == nil {
		return wrap(out), nil
	}
	s := status.Convert(err)
	if s.Code() == codes.NotFound {
		return notFound(), nil
	}
	for _, detail := range s.Details() {
		if a, ok := detail.(*api.Answer); ok {
			return answered(a), nil
		}
	}
	return nil, err
}

// stream is one of a few that all callers share.
type stream struct {
	sync.Mutex
	out  chan []byte
	dead chan struct{}
	tag  uint64
	open map[uint64]chan *api.Response
}

var streams [64][3]struct {
	sync.Mutex
	*stream
}

func byStream(ctx context.Context, n *node, req *api.Request) (*api.Response, error) {
	slot := &streams[n.id][rand.IntN(3)]
	slot.Mutex.Lock()
	if slot.stream != nil {
		select {
		case <-slot.dead:
			slot.stream = nil
		default:
		}
	}
	if slot.stream == nil {
		slot.stream = &stream{out: make(chan []byte, 4096), dead: make(chan struct{}), open: map[uint64]chan *api.Response{}}
		go slot.run(n)
	}
	s := slot.stream
	slot.Mutex.Unlock()

	reply := make(chan *api.Response, 1)
	s.Lock()
	s.tag++
	tag := s.tag
	s.open[tag] = reply
	s.Unlock()
	defer func() { s.Lock(); delete(s.open, tag); s.Unlock() }()
	out, frame := s.out, api.AppendFrame(nil, &api.Request{Tag: tag, Request: req.Request})
	for {
		select {
		case out <- frame:
			out = nil
		case resp := <-reply:
			return resp, nil
		case <-s.dead:
			return nil, errors.New("the stream broke")
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *stream) run(n *node) {
	defer close(s.dead)
	conn, err := dial(context.Background(), n.addr())
	if err != nil {
		return
	}
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(3 * time.Second))
	fmt.Fprintf(conn, "GET /v1/stream HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: waybill/1\r\n\r\n", n.addr())
	in := bufio.NewReaderSize(conn, 64<<10)
	if r, err := http.ReadResponse(in, nil); err != nil || r.StatusCode != 101 {
		return
	}
	conn.SetDeadline(time.Time{})
	go func() {
		for {
			select {
			case frame := <-s.out:
				conn.Write(frame)
			case <-s.dead:
				return
			}
		}
	}()
	for {
		conn.SetReadDeadline(time.Now().Add(12 * time.Second))
		header, err := in.Peek(8)
		if err != nil {
			return
		}
		frame := make([]byte, 8+min(binary.LittleEndian.Uint32(header), 2<<20))
		if _, err := io.ReadFull(in, frame); err != nil {
			return
		}
		resp := new(api.Response)
		message, _, err := api.CutFrame(frame)
		if err == nil {
			err = resp.UnmarshalVT(message)
		}
		if err != nil {
			rec.add(&X{T0: now(), T1: now(), Via: "trouble", Who: "I11", Note: fmt.Sprint(n.name(), " sent a bad frame: ", err)})
			return
		}
		if resp.Tag == 0 && resp.GetAnswer().GetCause() == api.Cause_OVERLOADED {
			rec.add(&X{T0: now(), T1: now(), Via: "notice", Node: n.id})
		}
		s.Lock()
		if reply := s.open[resp.Tag]; reply != nil {
			delete(s.open, resp.Tag)
			reply <- resp
		}
		s.Unlock()
	}
}
