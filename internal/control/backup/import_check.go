package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/control/backup/importfile"
	"github.com/parcelwise/waybill/internal/model/record"
)

// checkShards refuses a file that has a key twice, or a seq from the future. It also sorts each shard's records by key,
// and adds their hashes to the file's name. It holds the keys of only a few shards at a time.
func (im *importer) checkShards(ctx context.Context) error {
	response, err := im.send(ctx, &api.Import{})
	if err != nil {
		return err
	}
	// Another cluster's clocks may be a little ahead. The owners then make the import wait.
	const ahead = 10 * time.Second
	now := response.Now + uint64(ahead.Microseconds())
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), perNode))
	for shard := range uint32(im.shards) {
		group.Go(func() error { return im.checkShard(ctx, shard, now) })
	}
	return group.Wait()
}

// A placedPiece says where the spool has a piece.
type placedPiece struct {
	key    string
	line   int
	begins bool
	at     extent
}

func (im *importer) checkShard(ctx context.Context, shard uint32, now uint64) error {
	for _, queued := range im.queued[shard] {
		if i := slices.IndexFunc(queued, func(q importfile.Queued) bool { return q.Seq > now }); i >= 0 {
			return &importfile.LineError{Line: queued[i].Line, Err: fmt.Errorf("the seq %d %w", queued[i].Seq, record.ErrSeqAhead)}
		}
	}
	var (
		placed      []placedPiece
		piece       record.Piece
		encoded     []byte
		sum, number uint64
	)
	err := im.spool.eachAt(shard, func(message []byte, at extent) error {
		p := spooledPiece(message)
		if err := cmp.Or(piece.Decode(p.Data), piece.Check(now)); err != nil {
			return &importfile.LineError{Line: p.Line, Err: err}
		}
		if number++; piece.Begins {
			number = 0
		}
		// The marks count pieces, so two files may share a name only if they give each piece the same place in its record.
		sortFields(&piece)
		encoded = piece.Append(codec.AppendUint(encoded[:0], number))
		sum += xxhash.Sum64(encoded)
		placed = append(placed, placedPiece{string(piece.Key), p.Line, piece.Begins, at})
		return ctx.Err()
	})
	if err != nil {
		return err
	}
	slices.SortFunc(placed, func(a, b placedPiece) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.at.offset, b.at.offset))
	})

	im.mu.Lock()
	defer im.mu.Unlock()
	im.name += sum
	for i, p := range placed {
		if i > 0 && p.begins && p.key == placed[i-1].key {
			return &importfile.LineError{Line: p.line, Err: fmt.Errorf(
				"line %d has the key %q too: a record takes one line of JSON, or rows of CSV that follow one another", placed[i-1].line, p.key)}
		}
		encoded = codec.AppendUints(encoded[:0], uint64(p.at.offset), uint64(p.at.size))
		if err := im.byKey.add(shard, encoded); err != nil {
			return err
		}
	}
	return nil
}

func sortFields(p *record.Piece) {
	slices.SortFunc(p.Counters, func(a, b record.PieceCounter) int { return bytes.Compare(a.Field, b.Field) })
	slices.SortFunc(p.States, func(a, b record.PieceState) int { return bytes.Compare(a.Field, b.Field) })
	slices.SortFunc(p.Histories, func(a, b record.PieceHistory) int { return bytes.Compare(a.Field, b.Field) })
}
