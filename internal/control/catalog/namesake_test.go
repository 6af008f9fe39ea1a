package catalog

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestANameIsTakenOnlyByTheWordOfDisksThatHaveMet(t *testing.T) {
	t.Parallel()
	nodes := newFounders(t, 2)
	acquaint(nodes...)
	for _, n := range nodes {
		n.launch()
	}
	nodes[0].found()
	awaitStarted(nodes...)
	successor, witness := nodes[0], nodes[1]

	old := newNode(t, successor.cfg.Name)
	old.cfg.Join = witness.cfg.Listen
	acquaint(old)
	asker, err := New(old.cfg)
	require.NoError(t, err)
	defer asker.Close()
	asker.state.Store(successor.State())
	asker.started.Store(true)
	hears := func(want testimony) {
		t.Helper()
		var got testimony
		eventually(t, func(c *assert.CollectT) {
			got = asker.askOfName(t.Context(), witnesses)
			require.True(c, got.strayed)
		})
		assert.Equal(t, want, got)
	}

	hears(testimony{strayed: true, taken: true})
	for node, stranger := range map[*testNode]*testNode{witness: successor, old: witness} {
		unmet := &node.cfg.Disks.(*testDisks).unmet
		unmet.Store(stranger.cfg.Disk, true)
		hears(testimony{strayed: true})
		unmet.Clear()
	}
}
