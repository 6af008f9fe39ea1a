package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/parcelwise/waybill/client/session"
)

// A new client asks so many other addresses, and waits so long for them. A paused node holds up a dial for no longer.
const canvassed, canvassTime = 4, 250 * time.Millisecond

// canvass fails if the first cluster that a client meets may be a stranger at one of its addresses. docs/clients/libraries.md has the rule.
func (d *driver) canvass(ctx context.Context, first *session.Dial) error {
	d.lock()
	known, addrs := d.session.Addrs()
	others := d.session.Undialled()
	if d.unlock(); known != "" || first.Cluster == "" || d.config.TLS != nil {
		return nil
	}
	if d.disputed.Load() { // Otherwise an address that is being dialled has had its time.
		others = slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return addr == first.Addr })
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	others = others[:min(len(others), canvassed)]

	ctx, cancel := context.WithTimeout(ctx, canvassTime)
	defer cancel()
	names := make(chan string, len(others))
	for _, addr := range others {
		d.goroutines.Go(func() {
			dial := &session.Dial{Addr: addr}
			if c, err := d.dialer.connectWith(ctx, dial, d.dialer.presentToken(), func() {}); err == nil {
				c.Close()
			}
			names <- dial.Cluster
		})
	}
	agree, most, dissent := 1, min(len(addrs), canvassed+1)/2+1, false
	for range others {
		if name := <-names; name == first.Cluster {
			agree++
		} else if name != "" {
			dissent = true
		}
		if agree >= most && !d.disputed.Load() {
			return nil
		}
	}
	if !dissent && (agree >= most || !d.disputed.Load()) {
		return nil
	}
	d.disputed.Store(true)
	return session.Obstacle{Err: fmt.Errorf("the addresses %v have led to more than one cluster", d.config.Addrs)}
}
