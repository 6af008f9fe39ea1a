package once

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// The keys crowd around the table's end, so that runs are long and wrap around.
func TestClientTableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key := func(n uint64) ClientKey { return ClientKey{n%23 - 11 + n%3*64, n} }
	var table clientTable
	model := map[ClientKey]Latest{}
	for range 2000 {
		for range random.IntN(1 << random.IntN(9)) {
			client, latest := key(random.Uint64N(200)), Latest{Seq: random.Uint64N(100), Entry: 1}
			*table.claim(client) = latest
			model[client] = latest
		}
		below, asked := random.Uint64N(110), 0
		table.deleteIf(func(latest Latest) bool {
			asked++
			return latest.Seq < below
		})
		require.Equal(t, len(model), asked)
		maps.DeleteFunc(model, func(_ ClientKey, latest Latest) bool { return latest.Seq < below })
		found := map[ClientKey]Latest{}
		for n := range uint64(200) {
			if latest, ok := table.get(key(n)); ok {
				found[key(n)] = latest
			}
		}
		require.Equal(t, model, found)
		require.Equal(t, len(model), table.count)
	}
}
