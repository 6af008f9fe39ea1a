package drill

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// sendBatches shuffles a client's writes, one of them twice, and sends them in two batches at once. None has an `after`.
func (p *probe) sendBatches() {
	keys := []string{p.key("cash", 16), p.key("cash", 16)}
	var writes []*api.WriteRequest
	for range 2 + p.random.IntN(5) {
		writes = append(writes, p.payment(keys[p.random.IntN(len(keys))]))
	}
	first := writes[0]
	writes = append(writes, writes[p.random.IntN(len(writes))])
	var group sync.WaitGroup
	for range 2 {
		p.random.Shuffle(len(writes), func(i, j int) { writes[i], writes[j] = writes[j], writes[i] })
		open := slices.Clone(writes)
		group.Go(func() {
			for range maxAttempts {
				if open = p.askBatch(open); len(open) == 0 || sleep.For(p.ctx, 250*time.Millisecond) != nil {
					return
				}
			}
		})
	}
	group.Wait()
	p.revisit(first)
}

// askBatch sends one batch to any node, and records each write as an exchange of its own. It returns those without a final answer.
func (p *probe) askBatch(writes []*api.WriteRequest) (open []*api.WriteRequest) {
	ctx, cancel := context.WithTimeout(p.ctx, attemptPatience)
	defer cancel()
	n, sent, all := pick(p.members()), time.Now(), new(api.AnswerBatch)
	response, body, err := p.exchange(ctx, n, "/v1/writes", nil, &api.WriteBatch{Writes: writes})
	if err == nil && response.StatusCode != http.StatusServiceUnavailable {
		if protojson.Unmarshal(body, all) != nil || response.StatusCode != http.StatusOK || len(all.Answers) != len(writes) {
			p.complain("%s answered a batch of %d writes with status %d and %.200q", n.Name, len(writes), response.StatusCode, body)
			all.Answers = nil
		}
	}
	received := time.Now()
	for i, w := range writes {
		x := trace.Exchange{Kind: trace.Probe, Sent: sent, Received: received, Node: n.Name, Attempts: 1, Request: writing(w)}
		if all.Answers != nil {
			x.Response = all.Answers[i].Response()
		}
		p.trace.Record(x)
		switch answer := x.Response.GetAnswer(); {
		case answer == nil || answer.Outcome == api.Outcome_UNKNOWN:
			open = append(open, w)
		case answer.Cause == api.Cause_SUPERSEDED:
			// The auditor can't tell that from a lone write's fate, as a trace has no batches.
			p.complain("%s let a later write of a batch overtake %v", n.Name, w)
		}
	}
	return open
}
