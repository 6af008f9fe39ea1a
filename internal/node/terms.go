package node

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/catalog/sealed"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// What destroys a shard's disks often restarts its witnesses too (shard/terms.go). So a node saves their word in a file.
// Nothing waits for it, and without it a recovery only has more writes in doubt.

type termsByShard = map[uint32]shard.TermStarts

// withSavedTerms adds what earlier runs have witnessed, for the shards of which this one has heard nothing.
func (n *Node) withSavedTerms(heard termsByShard) termsByShard {
	all := termsByShard{}
	if err := sealed.ReadJSON(n.directory.Terms(), &all); err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.config.Logger.Warn("could not read the terms that this node has witnessed", "error", err)
	}
	maps.Copy(all, heard)
	return all
}

// keepTerms writes only after an owner has changed.
func (n *Node) keepTerms(ctx context.Context) {
	for saved := (termsByShard{}); sleep.For(ctx, timeout.Longest/2) == nil; {
		heard, err := ask(ctx, n, (*core.Core).WitnessedTerms)
		if err != nil || maps.EqualFunc(heard, saved, slices.Equal) {
			continue
		}
		if err := sealed.WriteJSON(n.directory.Terms(), n.withSavedTerms(heard)); err != nil {
			n.config.Logger.Debug("could not save the terms that this node has witnessed", "error", err)
			continue
		}
		saved = heard
	}
}
