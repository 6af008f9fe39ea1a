package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/bench/internal/wayin"
	"github.com/parcelwise/waybill/client"
)

// A reader has one connection to one node, which ends with the context that dial was given.
type reader struct {
	record  func(key string, maxStale time.Duration) (*api.Record, error)
	records func(keys []string) ([]*api.KeyedRecord, error)
	history func(*api.HistoryRequest) (*api.HistoryPage, error)
}

func dial(ctx context.Context, way, node string) (reader, error) {
	switch way {
	case "http":
		return dialHTTP(ctx, node), nil
	case "grpc":
		return dialRPC(ctx, node)
	}
	return dialStream(ctx, node)
}

func dialStream(ctx context.Context, node string) (reader, error) {
	c, err := client.Dial(ctx, client.Config{Name: "reader", Addrs: []string{node}, Dialer: wayin.Only(node)})
	if err != nil {
		return reader{}, err
	}
	context.AfterFunc(ctx, func() { c.Close() })
	return reader{
		record: func(key string, maxStale time.Duration) (*api.Record, error) {
			return c.MaxStale(maxStale).Get(ctx, key)
		},
		records: func(keys []string) ([]*api.KeyedRecord, error) { return c.Records(ctx, keys, 0) },
		history: func(h *api.HistoryRequest) (*api.HistoryPage, error) {
			if h.Order == api.HistoryRequest_NEWEST {
				return c.HistoryNewestFirst(ctx, h.Key, h.Field, h.From, int(h.Limit))
			}
			return c.History(ctx, h.Key, h.Field, h.From, int(h.Limit))
		},
	}, nil
}

func dialRPC(ctx context.Context, node string) (reader, error) {
	conn, err := grpc.NewClient(node, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return reader{}, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	const service = "/waybill.v1.Waybill/"
	return reader{
		record: func(key string, maxStale time.Duration) (*api.Record, error) {
			record := new(api.Record)
			return record, conn.Invoke(ctx, service+"GetRecord", &api.KeyRequest{Key: key, MaxStaleMillis: api.StaleMillis(maxStale)}, record)
		},
		records: func(keys []string) ([]*api.KeyedRecord, error) {
			batch := new(api.RecordBatch)
			err := conn.Invoke(ctx, service+"GetRecords", &api.RecordsRequest{Keys: keys}, batch)
			return batch.Records, err
		},
		history: func(h *api.HistoryRequest) (*api.HistoryPage, error) {
			page := new(api.HistoryPage)
			return page, conn.Invoke(ctx, service+"GetHistory", h, page)
		},
	}, nil
}

func dialHTTP(ctx context.Context, node string) reader {
	c := &http.Client{Transport: &http.Transport{}}
	context.AfterFunc(ctx, c.CloseIdleConnections)
	call := func(method, path string, body []byte, answer proto.Message) error {
		request, err := http.NewRequestWithContext(ctx, method, "http://"+node+path, bytes.NewReader(body))
		if err != nil {
			return err
		}
		response, err := c.Do(request)
		if err != nil {
			return err
		}
		text, err := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			err = fmt.Errorf("%s: %s", response.Status, text)
		}
		return errors.Join(err, response.Body.Close(), protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, answer))
	}
	return reader{
		record: func(key string, maxStale time.Duration) (*api.Record, error) {
			path, record := "/v1/record?key="+key, new(api.Record)
			if maxStale > 0 {
				path += "&max_stale=" + maxStale.String()
			}
			return record, call(http.MethodGet, path, nil, record)
		},
		records: func(keys []string) ([]*api.KeyedRecord, error) {
			body, err := protojson.Marshal(&api.RecordsRequest{Keys: keys})
			if err != nil {
				return nil, err
			}
			batch := new(api.RecordBatch)
			err = call(http.MethodPost, "/v1/records", body, batch)
			return batch.Records, err
		},
		history: func(h *api.HistoryRequest) (*api.HistoryPage, error) {
			path, page := fmt.Sprintf("/v1/history?key=%s&field=%s&from=%d&limit=%d", h.Key, h.Field, h.From, h.Limit), new(api.HistoryPage)
			if h.Order == api.HistoryRequest_NEWEST {
				path += "&order=newest"
			}
			return page, call(http.MethodGet, path, nil, page)
		},
	}
}
