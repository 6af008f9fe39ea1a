// Command golang lets the conformance suite drive the Go library.
package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
)

type command struct {
	Do     string
	Ticket int
	File   string
	// InOrder is for a write or a retry with a ticket.
	InOrder bool `json:"in_order"`

	Name, CA, Token string
	Outbox          *string
	Nodes           []string
	Cluster         string
	TokenFile       string `json:"token_file"`
	TimeoutMillis   int    `json:"timeout_ms"`
	MaxInFlight     int    `json:"max_in_flight"`
	MaxQueued       int    `json:"max_queued"`

	Key, Field, Note, Cursor text
	Then, With               []struct {
		Key text
		Ops ops
	}
	Ops          ops
	ID           client.ID
	From, Number uint64
	Limit        int
	Start        string
	Part, Parts  uint32
	Follow       bool
	MaxStaleMS   int64 `json:"max_stale_ms"`
}

func (c *command) followUps() (list []client.FollowUp) {
	for _, f := range c.Then {
		list = append(list, client.Then(string(f.Key), f.Ops.list()...))
	}
	return list
}

func (c *command) parts() (list []client.Part) {
	for _, p := range c.With {
		list = append(list, client.With(string(p.Key), p.Ops.list()...))
	}
	return list
}

func (c *command) saved() client.SavedWrite {
	return client.SavedWrite{ID: c.ID, Ops: c.Ops.list(), With: c.parts(), Then: c.followUps()}
}

type object = map[string]any

type driver struct {
	client  *client.Client
	outbox  *outbox.Outbox
	timeout time.Duration
	// started has what waits for each asynchronous write.
	started []func() object
}

func main() {
	var d driver
	begun := map[int]chan any{}
	commands, replies := json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout)
	for line := (json.RawMessage{}); commands.Decode(&line) == nil; {
		c := new(command)
		var reply any = object{}
		switch err := json.Unmarshal(line, c); {
		case err != nil:
			reply = object{"error": err.Error(), "inexpressible": errors.Is(err, errNoSuchValue)}
		case c.Do == "join":
			reply = <-begun[c.Ticket]
		case c.InOrder:
			begun[c.Ticket] = make(chan any, 1)
			reply = object{"full": errors.Is(d.begin(c, begun[c.Ticket]), client.ErrQueueFull)}
		case c.Ticket != 0:
			done := make(chan any, 1)
			begun[c.Ticket] = done
			go func() { done <- d.replyTo(c) }()
		default:
			reply = d.replyTo(c)
		}
		if replies.Encode(reply) != nil {
			return
		}
	}
}

func (d *driver) replyTo(c *command) any {
	reply, err := d.run(c)
	if err != nil {
		return object{"error": err.Error()}
	}
	return reply
}

func (d *driver) contextOf(c *command) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), cmp.Or(time.Duration(c.TimeoutMillis)*time.Millisecond, d.timeout))
}

// begin makes a write or a retry by its asynchronous form, which returns once the call has its place.
func (d *driver) begin(c *command, done chan<- any) (err error) {
	ctx, cancel := d.contextOf(c)
	end := func(receipt client.Receipt, err error) {
		cancel()
		done <- show(receipt, err)
	}
	if c.Do == "retry" {
		err = d.client.RetryAsync(ctx, c.saved(), end)
	} else {
		err = d.client.WriteWithAsync(ctx, string(c.Key), c.Ops.list(), c.parts(), c.followUps(), end)
	}
	if err != nil {
		end(client.Receipt{ID: c.ID}, err)
	}
	return err
}

func (d *driver) run(c *command) (any, error) {
	ctx, cancel := d.contextOf(c)
	defer cancel()
	key, field := string(c.Key), string(c.Field)
	switch c.Do {
	case "open":
		return object{}, d.open(c)
	case "write":
		return show(d.client.WriteWith(ctx, key, c.Ops.list(), c.parts(), c.followUps()...)), nil
	case "write_async":
		done := make(chan object, 1)
		end := func(receipt client.Receipt, err error) { done <- show(receipt, err) }
		if err := d.client.WriteWithAsync(context.Background(), key, c.Ops.list(), c.parts(), c.followUps(), end); errors.Is(err, client.ErrQueueFull) {
			return object{"full": true}, nil
		} else if err != nil {
			end(client.Receipt{}, err)
		}
		d.started = append(d.started, sync.OnceValue(func() object { return <-done }))
		return object{"number": len(d.started)}, nil
	case "wait_async":
		return d.started[c.Number-1](), nil
	case "retry":
		return show(d.client.Retry(ctx, c.saved())), nil
	case "new_id":
		id, err := d.client.NewID(ctx, key)
		return object{"id": id}, err
	case "cancel":
		return show(d.client.Cancel(ctx, c.ID)), nil
	case "outcome":
		return show(d.client.Outcome(ctx, c.ID)), nil
	case "get":
		return showRead(d.client.MaxStale(time.Duration(c.MaxStaleMS)*time.Millisecond).Get(ctx, key))
	case "history":
		return showRead(d.client.MaxStale(time.Duration(c.MaxStaleMS)*time.Millisecond).History(ctx, key, field, c.From, c.Limit))
	case "history_newest_first":
		return showRead(d.client.MaxStale(time.Duration(c.MaxStaleMS)*time.Millisecond).HistoryNewestFirst(ctx, key, field, c.From, c.Limit))
	case "newest":
		return showRead(d.client.MaxStale(time.Duration(c.MaxStaleMS)*time.Millisecond).Last(ctx, key, field, c.Limit))
	case "follow":
		return showRead(d.client.Consume(key, field, string(c.Cursor)).Next(ctx))
	case "list":
		return d.list(ctx, c)
	case "changes":
		return d.changes(c)
	case "put":
		number, err := d.outbox.Put(outbox.Write{Key: key, Ops: c.Ops.list(), With: c.parts(), Then: c.followUps(), Note: []byte(c.Note)})
		return object{"number": number}, err
	case "last":
		status, err := d.outbox.Status()
		return object{"number": status.Last}, err
	case "wait":
		result, err := d.outbox.Wait(ctx, c.Number)
		reply := show(client.Receipt{ID: result.ID, Results: result.Results, With: result.With}, result.Err)
		reply["note"] = string(result.Write.Note)
		return reply, err
	case "forget":
		return object{}, d.outbox.Forget(c.Number)
	case "status":
		status, err := d.outbox.Status()
		if status.Trouble == nil {
			return object{}, err
		}
		return object{"trouble": status.Trouble.Error()}, err
	case "read_file":
		_, err := os.ReadFile(c.File)
		return object{}, err
	case "close":
		if d.outbox != nil {
			return object{}, errors.Join(d.outbox.Close(), d.client.Close())
		}
		return object{}, d.client.Close()
	}
	return nil, errors.New("no such command")
}

func (d *driver) open(c *command) error {
	authority, err := os.ReadFile(c.CA)
	if err != nil {
		return err
	}
	config := client.Config{Name: c.Name, Addrs: c.Nodes, Cluster: c.Cluster, Token: c.Token, TLS: &tls.Config{RootCAs: x509.NewCertPool()}}
	config.MaxInFlight, config.MaxQueued = c.MaxInFlight, c.MaxQueued
	config.TLS.RootCAs.AppendCertsFromPEM(authority)
	config.RenewToken = func(context.Context) (string, error) {
		token, err := os.ReadFile(c.TokenFile)
		return string(token), err
	}
	d.timeout = time.Duration(c.TimeoutMillis) * time.Millisecond
	if d.client, err = client.New(config); err == nil && c.Outbox != nil {
		d.outbox, err = outbox.Open(outbox.Config{Path: *c.Outbox, Client: config})
	}
	return err
}

var outcomes = map[error]string{
	nil: "APPLIED", client.ErrNotApplied: "NOT_APPLIED", client.ErrNotSent: "NOT_APPLIED",
	client.ErrInvalid: "INVALID", client.ErrExpired: "EXPIRED", client.ErrUnknown: "UNKNOWN",
}

func show(receipt client.Receipt, err error) object {
	reply := object{"id": receipt.ID, "reason": fmt.Sprint(err)}
	for kind, outcome := range outcomes {
		if errors.Is(err, kind) {
			reply["outcome"] = outcome
		}
	}
	if refused, ok := errors.AsType[*client.RefusedError](err); ok {
		reply["cause"], reply["failedKey"] = refused.Cause.String(), refused.FailedKey
		if reply["failedOp"] = refused.FailedOp; refused.Current != nil {
			reply["current"] = showResults([]*api.Result{refused.Current})[0]
		}
	} else if errors.Is(err, client.ErrNotSent) {
		reply["cause"] = "NOT_SENT"
	}
	var parts [][]any
	for _, part := range receipt.With {
		parts = append(parts, showResults(part.Results))
	}
	reply["results"], reply["parts"] = showResults(receipt.Results), parts
	return reply
}

func showResults(given []*api.Result) (results []any) {
	for _, result := range given {
		if result.Result == nil {
			results = append(results, nil)
			continue
		}
		message := result.ProtoReflect()
		results = append(results, fmt.Sprint(message.Get(message.WhichOneof(message.Descriptor().Oneofs().Get(0)))))
	}
	return results
}

func showRead(found proto.Message, err error) (any, error) {
	if errors.Is(err, client.ErrNotFound) {
		return object{}, nil
	}
	if refused, ok := errors.AsType[*client.RefusedError](err); ok {
		return object{"cause": refused.Cause.String()}, nil
	}
	if err != nil {
		return nil, err
	}
	asJSON, err := protojson.Marshal(found)
	return json.RawMessage(asJSON), err
}
