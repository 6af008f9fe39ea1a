//go:build ignore

package test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownMendingSetsOldNodesAside(t *testing.T) {
	q := newQueues(t, buildCommit(t, releaseWithHoles))
	upgraded, old := q.Node("n1"), q.Nodes()[1:]
	if os.Getenv("CONTROL") == "" {
		for _, node := range old {
			q.makeHoles(node, 0)
			q.restart(node)
		}
	}
	q.makeHoles(upgraded, 0)
	upgraded.Argv[0] = binary
	require.NoError(t, upgraded.Restart())
	setAside := false
	q.await("the answer to its request", func() bool {
		setAside = len(setAsideIn(old[0]))+len(setAsideIn(old[1])) > 0
		status := q.verb(upgraded, "status")
		return setAside || strings.Contains(status, "healthy") || strings.Contains(status, "have no sound copy left")
	})
	require.False(t, setAside, "an old node has set all its data aside")
}
