package link

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/verify/load/ledger"
)

type countingLink struct {
	sent, broken atomic.Int64
}

func (l *countingLink) Addr() string      { return "node" }
func (l *countingLink) Send(*api.Request) { l.sent.Add(1) }
func (l *countingLink) Break()            { l.broken.Add(1) }

func request(n uint64) *api.Request {
	return &api.Request{Tag: n, Request: &api.Request_Write{Write: &api.WriteRequest{Client: "c", Seq: n}}}
}

func applied(n uint64) *api.Response {
	return &api.Response{Tag: n, Response: &api.Response_Answer{Answer: &api.Answer{Outcome: api.Outcome_APPLIED}}}
}

func TestABadLinkLosesCopiesAndBreaks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tap, link := New(Config{Bad: true, Findings: &ledger.Findings{}}), &countingLink{}
		tap.Start()
		var lostRequests, lostResponses int
		for n := uint64(1); n <= 100_000; n++ {
			if !tap.Request(link, request(n)) {
				lostRequests++
			}
			if !tap.Response(link, applied(n)) {
				lostResponses++
			}
			time.Sleep(120 * time.Millisecond) // 200 minutes in all
		}
		tap.Stop()
		time.Sleep(maxCopyDelay)

		assert.InDelta(t, 5000, lostRequests, 300)
		assert.InDelta(t, 5000, lostResponses, 300)
		assert.InDelta(t, 1000, link.sent.Load(), 150)
		assert.InDelta(t, 200, link.broken.Load(), 60)
		assert.Less(t, tap.writes.Len(), 100, "lost answers must be forgotten")
	})
}

func TestACrudeClientResendsUntilItIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tap, link := New(Config{Crude: true}), &countingLink{}
		tap.Start()
		tap.Request(link, request(1))
		time.Sleep(time.Second + time.Millisecond)
		tap.Response(link, applied(1))
		time.Sleep(time.Second)
		assert.EqualValues(t, 20, link.sent.Load())
		assert.EqualValues(t, 20, tap.Stop())
	})
}

func TestACrudeClientStopsOnAnAnswerThatWasLongInComing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writes = 256
		tap, link := New(Config{Crude: true}), &countingLink{}
		tap.Start()
		for tag := range uint64(writes) {
			tap.Request(link, request(1+tag))
		}
		time.Sleep(2*time.Second + time.Millisecond)
		for tag := range uint64(writes) {
			tap.Response(link, applied(1+tag))
		}
		time.Sleep(time.Second)
		assert.LessOrEqual(t, tap.sends.Len(), maxOwnSends)
		assert.EqualValues(t, 40*writes, tap.Stop())
	})
}
