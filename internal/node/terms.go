package node

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"github.com/parcelwise/waybill/internal/base/durable"
	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/engine/core"
	"github.com/parcelwise/waybill/internal/engine/shard"
)

// What destroys a shard's disks often restarts its witnesses too (shard/terms.go). So a node saves their word in a file,
// which is JSON in gzip, for that one's checksum. Nothing waits for it, and without it a recovery only has more writes in doubt.

type termsByShard = map[uint32]shard.TermStarts

// withSavedTerms adds what earlier runs have witnessed, for the shards of which this one has heard nothing.
func (n *Node) withSavedTerms(heard termsByShard) termsByShard {
	all, err := readTerms(n.directory.Terms())
	if err != nil {
		if all = (termsByShard{}); !errors.Is(err, fs.ErrNotExist) {
			n.config.Logger.Warn("could not read the terms that this node has witnessed", "error", err)
		}
	}
	maps.Copy(all, heard)
	return all
}

func readTerms(path string) (termsByShard, error) {
	packed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	in, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(in)
	if err != nil {
		return nil, err
	}
	terms := termsByShard{}
	return terms, json.Unmarshal(text, &terms)
}

// keepTerms writes only after an owner has changed.
func (n *Node) keepTerms(ctx context.Context) {
	for saved := (termsByShard{}); sleep.For(ctx, timeout.Longest/2) == nil; {
		heard, err := ask(ctx, n, (*core.Core).WitnessedTerms)
		if err != nil || maps.EqualFunc(heard, saved, slices.Equal) {
			continue
		}
		err = durable.Replace(n.directory.Terms(), 0o600, func(file *os.File) error {
			out := gzip.NewWriter(file)
			return errors.Join(json.NewEncoder(out).Encode(n.withSavedTerms(heard)), out.Close())
		})
		if err != nil {
			n.config.Logger.Debug("could not save the terms that this node has witnessed", "error", err)
			continue
		}
		saved = heard
	}
}
