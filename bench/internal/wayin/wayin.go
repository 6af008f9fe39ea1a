// Package wayin sends writes by the stream, HTTP or gRPC, and reads what that costs the nodes.
// Each write adds 1 to n, and appends an event to history.
package wayin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// Sender makes one attempt at some writes, and returns their totals.
type Sender func([]*api.WriteRequest) ([]int64, error)

// Settle makes attempts until one has answers.
func (send Sender) Settle(ctx context.Context, writes []*api.WriteRequest) ([]int64, error) {
	totals, err := send(writes)
	for ; errors.Is(err, errUnknown) && ctx.Err() == nil; totals, err = send(writes) {
		time.Sleep(20 * time.Millisecond)
	}
	return totals, err
}

// Dial opens a connection for so many writes at a time. It ends with its context.
func Dial(ctx context.Context, way, node string, batch int) (Sender, error) {
	switch way {
	case "stream", "go":
		return dialStream(ctx, node, batch)
	case "http":
		return dialHTTP(ctx, node)
	case "grpc":
		return dialRPC(ctx, node)
	}
	return nil, errors.New("the ways are stream, http and grpc")
}

// Only is a client's dialer that never goes to the nodes that the map names.
func Only(addr string) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
}

var errUnknown = errors.New("the outcome is unknown")

// dialStream leaves ids and retries to the library.
func dialStream(ctx context.Context, node string, batch int) (Sender, error) {
	c, err := client.Dial(ctx, client.Config{Name: "writer", Addrs: []string{node}, Dialer: Only(node), MaxInFlight: batch})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { c.Close() })
	return func(writes []*api.WriteRequest) ([]int64, error) {
		totals, errs := make([]int64, len(writes)), make([]error, len(writes))
		var open sync.WaitGroup
		for i, w := range writes {
			open.Add(1)
			err := c.WriteAsync(ctx, w.Key, w.Ops, func(receipt client.Receipt, err error) {
				if errs[i] = err; err == nil {
					totals[i] = receipt.Results[0].GetTotal()
				}
				open.Done()
			})
			if err != nil {
				return nil, err
			}
		}
		open.Wait()
		return totals, errors.Join(errs...)
	}, nil
}

func dialRPC(ctx context.Context, node string) (Sender, error) {
	conn, err := grpc.NewClient(node, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return func(writes []*api.WriteRequest) (totals []int64, err error) {
		all := new(api.AnswerBatch)
		if len(writes) == 1 {
			all.Answers = []*api.Answer{{}}
			err = conn.Invoke(ctx, "/waybill.v1.Waybill/Write", writes[0], all.Answers[0])
		} else {
			err = conn.Invoke(ctx, "/waybill.v1.Waybill/Writes", &api.WriteBatch{Writes: writes}, all)
		}
		if err != nil {
			return nil, err
		}
		for _, answer := range all.Answers {
			if err := failure(answer.Outcome.String(), answer.Reason); err != nil {
				return nil, err
			}
			totals = append(totals, answer.Results[0].GetTotal())
		}
		return totals, nil
	}, nil
}

func failure(outcome, reason string) error {
	switch outcome {
	case "APPLIED":
		return nil
	case "UNKNOWN":
		return errUnknown
	}
	return fmt.Errorf("%s: %s", outcome, reason)
}

type jsonAnswer struct {
	Outcome string `json:"outcome"`
	Reason  string `json:"reason"`
	Results []struct {
		Total int64 `json:"total,string"`
	} `json:"results"`
	Answers []jsonAnswer `json:"answers"`
}

func dialHTTP(ctx context.Context, node string) (Sender, error) {
	c := &http.Client{Transport: &http.Transport{}}
	context.AfterFunc(ctx, c.CloseIdleConnections)
	return func(writes []*api.WriteRequest) (totals []int64, _ error) {
		var body []byte
		for _, w := range writes {
			body = fmt.Appendf(body, `,{"client":"%s","seq":%d,"key":"%s","ops":[{"add":{"field":"n","amount":1}},{"append":{"field":"history","event":"%s"}}]}`,
				w.Client, w.Seq, w.Key, w.Ops[1].GetAppend().Event)
		}
		path, body := "/v1/write", body[1:]
		if len(writes) > 1 {
			path, body = "/v1/writes", fmt.Appendf(nil, `{"writes":[%s]}`, body)
		}
		response, err := c.Post("http://"+node+path, "application/json", bytes.NewReader(body))
		if err != nil {
			return nil, err
		}
		text, err := io.ReadAll(response.Body)
		var all jsonAnswer
		if err := errors.Join(err, response.Body.Close(), json.Unmarshal(text, &all)); err != nil {
			return nil, err
		}
		if all.Answers == nil {
			all.Answers = []jsonAnswer{all}
		}
		for _, answer := range all.Answers {
			if err := failure(answer.Outcome, answer.Reason); err != nil {
				return nil, err
			}
			totals = append(totals, answer.Results[0].Total)
		}
		return totals, nil
	}, nil
}
