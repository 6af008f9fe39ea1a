package link

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

const (
	lossShare = 0.05 // of requests, and again of responses
	copyShare = 0.01

	// A copy's delay is spread evenly over the orders of magnitude between these,
	// so that some copies race their original and some come long after it.
	minCopyDelay = 2 * time.Millisecond
	maxCopyDelay = 5 * time.Second

	meanBreakGap = time.Minute

	// firstOwnTag is above the library's tags.
	firstOwnTag = 1 << 63
)

func (t *Tap) happens(share float64) bool {
	return t.running && t.random.Float64() < share
}

func (t *Tap) ownTag() uint64 {
	t.ownTags++
	return firstOwnTag + t.ownTags
}

func (t *Tap) copyLate(link client.Link, r *api.Request) {
	late := proto.CloneOf(r)
	late.Tag = t.ownTag()
	t.sent(link, late, time.Now())
	delay := float64(minCopyDelay) * math.Pow(float64(maxCopyDelay/minCopyDelay), t.random.Float64())
	time.AfterFunc(time.Duration(delay), func() { link.Send(late) })
}

func (t *Tap) planBreak() {
	t.breaker = time.AfterFunc(time.Duration(t.random.ExpFloat64()*float64(meanBreakGap)), t.breakLinks)
}

func (t *Tap) breakLinks() {
	t.mu.Lock()
	links := t.links
	t.links = map[string]client.Link{}
	if t.running {
		t.planBreak()
	}
	t.mu.Unlock()
	for _, link := range links {
		link.Break()
	}
}
