package client

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/clients/conformance/callorder"
	"github.com/parcelwise/waybill/internal/verify/effort"
)

// storyDevice is a client of the fake cluster. It is its own Tap.
type storyDevice struct {
	t      *testing.T
	f      *fakeCluster
	config Config
	client *Client
	// The cluster's lock guards these.
	faults  [fakeShards]callorder.Fault
	unheard map[uint64]bool
}

func (d *storyDevice) faultOf(r *api.Request) callorder.Fault {
	if fault := d.faults[api.ShardOf(r.Key(), fakeShards)]; r.GetWrite() != nil || r.Key() != "" && fault == callorder.AllLost {
		return fault
	}
	return callorder.None
}

func (d *storyDevice) Request(_ Link, r *api.Request) (passes bool) {
	d.f.with(func() {
		fault := d.faultOf(r)
		passes, d.unheard[r.Tag] = fault != callorder.WritesLost && fault != callorder.AllLost, fault == callorder.AnswersLost
	})
	return passes
}

func (d *storyDevice) Response(_ Link, r *api.Response) (passes bool) {
	d.f.with(func() { passes = !d.unheard[r.Tag] })
	return passes
}

func (d *storyDevice) Harm(shard uint32, fault callorder.Fault) {
	d.f.with(func() { d.faults[shard] = fault })
}

func (d *storyDevice) History(key string) []string { return d.f.history(key) }

func (d *storyDevice) Close() { require.NoError(d.t, d.client.Close()) }

func (d *storyDevice) Open() {
	var err error
	d.client, err = New(d.f.complete(d.config))
	require.NoError(d.t, err)
}

func (d *storyDevice) Begin(call callorder.Call) func() callorder.Answer {
	c, ctx, w := d.client, within(d.t, call.Timeout), newFuture()
	write := SavedWrite{Ops: []Op{Append("log", call.Event)}}
	write.ID, _ = call.ID.(ID)
	for _, key := range call.Keys[1:] {
		write.With = append(write.With, With(key, write.Ops...))
	}
	var err error
	switch call.Verb {
	case callorder.NewID:
		id, err := c.NewID(ctx, call.Keys[0])
		require.NoError(d.t, err)
		return func() callorder.Answer { return callorder.Answer{ID: id} }
	case callorder.Cancel:
		w.finish(c.Cancel(ctx, write.ID))
	case callorder.Retry:
		err = c.RetryAsync(ctx, write, w.finish)
	case callorder.WriteAsync:
		ctx = context.Background()
		fallthrough
	default:
		err = c.WriteWithAsync(ctx, call.Keys[0], write.Ops, write.With, nil, w.finish)
	}
	if errors.Is(err, ErrQueueFull) {
		return nil
	}
	require.NoError(d.t, err)
	return func() callorder.Answer {
		err := w.wait(d.t)
		answer := callorder.Answer{Reason: fmt.Sprint(err), ID: w.receipt.ID}
		for kind, outcome := range map[error]callorder.Outcome{
			nil: callorder.Applied, ErrNotApplied: callorder.NotApplied, ErrNotSent: callorder.NotSent, ErrUnknown: callorder.Unknown,
		} {
			if errors.Is(err, kind) {
				answer.Outcome = outcome
			}
		}
		return answer
	}
}

func TestRandomCallsKeepTheirOrder(t *testing.T) {
	for seed := range uint64(effort.Of(2000, 10_000)) {
		onFake(t, func(t *testing.T, f *fakeCluster) {
			d := &storyDevice{t: t, f: f, unheard: map[uint64]bool{}}
			d.config = Config{Tap: d, Direct: seed%3 == 0, MaxInFlight: 1 + int(seed%7), MaxQueued: 1 + int(seed%5)}
			if seed%11 == 0 {
				d.config.MaxInFlight, d.config.MaxQueued = 0, 0
			}
			f.answer = func(_ *fakeNode, r *api.Request) *api.Response {
				if d.faultOf(r) == callorder.WritesRefused {
					return refusal([]api.Cause{api.Cause_OVERLOADED, api.Cause_LOCKED}[seed/4%2])
				}
				return nil
			}
			d.Open()
			defer d.Close()
			if err := callorder.Run(d, fakeShards, seed); err != nil {
				t.Fatal(err)
			}
		})
	}
}
