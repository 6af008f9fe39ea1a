package session

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/parcelwise/waybill/api"
)

// void is a host and a connection that do nothing.
type void struct{ dial *Dial }

func (v *void) Dial(d *Dial) func()            { v.dial = d; return func() {} }
func (*void) WakeAt(time.Duration)             {}
func (*void) Done(*Call, *api.Response, error) {}
func (*void) Send(*api.Request, time.Duration) {}
func (*void) Flush()                           {}
func (*void) Full() bool                       { return false }
func (*void) CloseIfSilent()                   {}
func (*void) Close()                           {}

// BenchmarkGivingUp is a hub server in an outage: each write goes to one key, and its caller times out.
// The cost should not grow with the calls that are open.
func BenchmarkGivingUp(b *testing.B) {
	for _, open := range []int{16, 4096} {
		b.Run(fmt.Sprint("open=", open), func(b *testing.B) {
			host := &void{}
			s := New(Config{Name: "hub", Addrs: []string{"n"}, MaxInFlight: open, MaxQueued: open, Rand: rand.New(rand.NewPCG(1, 2))}, host)
			first := &Call{Kind: Map}
			_ = s.Submit(1, first)
			s.Received(1, s.Dialled(1, host.dial, host, 0), &api.Response{
				Tag: first.Request.Tag, Now: epoch, Response: &api.Response_Map{Map: &api.ShardMap{Shards: 1}},
			})
			calls := make([]*Call, open)
			for i := 0; b.Loop(); i = (i + 1) % open {
				if calls[i] != nil {
					s.GiveUp(1, calls[i], context.DeadlineExceeded)
				}
				calls[i] = new(Call)
				calls[i].Init(Write, "", 0, 0, "key", nil)
				_ = s.Submit(1, calls[i])
			}
		})
	}
}
