//go:build ignore

package catalog

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/storage/identity"
)

func TestKnownCatalogForgetsAnEdit(t *testing.T) {
	nodes := found(t, 3)
	forgetful, away, holder := nodes[0], nodes[1], nodes[2]
	for _, n := range nodes {
		n.voterID()
	}
	stop(away, forgetful)
	old := t.TempDir()
	require.NoError(t, os.CopyFS(old, os.DirFS(forgetful.cfg.Dir)))
	start(forgetful)
	eventually(t, func(t *assert.CollectT) {
		_, err := holder.Edit(context.Background(), func(s *State) error { s.LastCut = 42; return nil })
		require.NoError(t, err)
	})
	stop(forgetful, holder)
	if os.Getenv("CONTROL") == "" {
		require.NoError(t, os.RemoveAll(forgetful.cfg.Dir))
		require.NoError(t, os.CopyFS(forgetful.cfg.Dir, os.DirFS(old)))
	}

	acquaint(forgetful, away)
	trusted := make(chan struct{})
	for _, n := range []*testNode{forgetful, away} {
		n.cfg.Disks.(*testDisks).runs, n.cfg.Trusted, n.cfg.turnTime = make([]identity.Run, 1), trusted, time.Millisecond
	}
	start(forgetful, away)
	close(trusted) // The operator does without the holder.
	awaitRevision(away.touch(), away)
	require.EqualValues(t, 42, away.State().LastCut, "the catalog works without a confirmed edit")
}
