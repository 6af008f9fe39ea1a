package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
)

func TestNewsOfAnOwnerRedirectsTheNextCall(t *testing.T) {
	h := newHubOfTwo(t)
	refreshAt, answeredAt := h.refresh.at, h.links[1].probe.answeredAt
	for term := range uint64(10 * manyHints) {
		h.Received(time.Second, h.links[1], &api.Response{Hint: &api.Hint{Shard: 0, Node: 2, Term: term}})
	}
	require.Equal(t, refreshAt, h.refresh.at, "news leaves the map fresh, however much of it comes")
	require.Equal(t, answeredAt, h.links[1].probe.answeredAt, "it answers no call")
	h.write(0, 1)
	require.Equal(t, []int{0, 1}, []int{h.links[0].out.size, h.links[1].out.size})
}

func TestNewsOfAnUnknownNodeCallsForTheMap(t *testing.T) {
	h := newHubOfTwo(t)
	h.Received(time.Second, h.links[0], &api.Response{Hint: &api.Hint{Shard: 0, Node: 3, Term: 2}})
	require.LessOrEqual(t, h.refresh.at, time.Second+refreshAfterHints)
}
