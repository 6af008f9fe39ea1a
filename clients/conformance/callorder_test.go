package conformance

import (
	"flag"
	"fmt"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/clients/conformance/callorder"
	"github.com/parcelwise/waybill/internal/auth/token"
)

var stories = flag.Uint64("stories", 96, "how many seeds parts-random-order tries")

// storyDevices play their stories side by side, as a story mostly waits.
const storyDevices = 4

// storyDevice has a name of its own, by which the way tells its requests from the others'.
type storyDevice struct {
	rig      *rig
	settings object
	driver   *driver
	faults   [shards]atomic.Int64
}

func (d *storyDevice) Harm(shard uint32, fault callorder.Fault) { d.faults[shard].Store(int64(fault)) }

func (d *storyDevice) fateOf(i item) fate {
	switch fault := callorder.Fault(d.faults[api.ShardOf(i.Key, shards)].Load()); {
	case fault == callorder.AllLost:
		return fate{lost: true}
	case !i.isWrite():
		return fate{}
	case fault == callorder.WritesRefused:
		return fate{refusal: notNow(i)}
	default:
		return fate{lost: fault == callorder.WritesLost, unheard: fault == callorder.AnswersLost}
	}
}

func (d *storyDevice) Close() { d.driver.do("close", object{}) }

func (d *storyDevice) Open() {
	if d.driver != nil {
		d.driver.kill()
	}
	d.driver = d.rig.start(d.settings)
}

func (d *storyDevice) History(key string) (events []string) {
	var page reply
	d.rig.read("/v1/history", url.Values{"key": {key}, "field": {"history"}, "limit": {"1000"}}, &page)
	for _, e := range page.Events {
		events = append(events, e.Event)
	}
	return events
}

func (d *storyDevice) Begin(call callorder.Call) func() callorder.Answer {
	ops, parts := []object{appendEvent("history", call.Event)}, []object{}
	for _, key := range call.Keys[1:] {
		parts = append(parts, object{"key": key, "ops": ops})
	}
	command := object{"key": call.Keys[0], "ops": ops, "with": parts, "timeout_ms": call.Timeout.Milliseconds()}
	if call.ID != nil {
		command["id"] = call.ID
	}
	verb, then := "join", object{}
	if call.Verb != callorder.WriteAsync {
		d.driver.tickets++
		command["ticket"], then["ticket"] = d.driver.tickets, d.driver.tickets
		command["in_order"] = call.Verb == callorder.Write || call.Verb == callorder.Retry
	}
	begun := d.driver.do(string(call.Verb), command)
	if begun.Full {
		return nil
	}
	if call.Verb == callorder.WriteAsync {
		verb, then["number"] = "wait_async", begun.Number
	}
	return func() callorder.Answer {
		got := d.driver.do(verb, then)
		if got.Cause == "NOT_SENT" {
			got.Outcome = got.Cause
		}
		return callorder.Answer{Outcome: callorder.Outcome(got.Outcome), Reason: got.Cause + " " + got.Reason, ID: got.ID}
	}
}

// randomOrder is the test of package callorder. A library whose queues can be made short gets short ones.
func randomOrder(t *testing.T, r *rig) {
	devices := map[string]*storyDevice{}
	for n := range storyDevices {
		name := fmt.Sprint("story-", n)
		issued, err := r.cluster.Token(name, token.Write, 100)
		require.NoError(t, err)
		devices[name] = &storyDevice{rig: r, settings: object{"name": name, "token": issued, "max_in_flight": 2 + n, "max_queued": 4}}
	}
	r.network.decideFates(func(i item) fate {
		name, _, _ := strings.Cut(i.Client, "/")
		return devices[name].fateOf(i)
	})
	var played atomic.Uint64
	var all sync.WaitGroup
	for _, d := range devices {
		all.Go(func() {
			d.Open()
			for seed := played.Add(1); seed <= *stories; seed = played.Add(1) {
				assert.NoError(t, callorder.Run(d, shards, seed))
			}
		})
	}
	all.Wait()
}
