package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/route"
)

// newsBefore sends a write, and returns the shards of the notices that come before its answer.
func (p *peer) newsBefore(tag uint64) (shards []uint32) {
	p.send(write(tag, "k"))
	for response := p.receive(); response.Tag != tag; response = p.receive() {
		require.True(p.t, response.Hint.EqualVT(&api.Hint{Shard: response.Hint.GetShard(), Node: 3, Term: 1 << 40}), "%v", response)
		shards = append(shards, response.Hint.Shard)
	}
	return shards
}

func TestOnlyAStreamThatAsksHearsOfNewOwners(t *testing.T) {
	eachTransport(t, func(t *testing.T, via transport) {
		r := startRig(t, via, apply)
		change := func(shard uint32) { r.news.Add(route.Change{Shard: shard, Hint: route.Hint{Node: 3, Term: 1 << 40}}) }
		change(1)
		older := r.dial()
		r.header = api.HintsHeader + ": true\r\n"
		hub := r.dial()
		require.Empty(t, hub.newsBefore(1), "its map will have what came before")

		change(2)
		change(3)
		require.Equal(t, []uint32{2, 3}, hub.newsBefore(2))
		require.Empty(t, hub.newsBefore(3))
		require.Empty(t, older.newsBefore(4))

		for shard := range uint32(500) {
			change(shard)
		}
		latest := hub.newsBefore(5)
		require.Len(t, latest, route.Latest)
		require.EqualValues(t, 499, latest[len(latest)-1])
	})
}
