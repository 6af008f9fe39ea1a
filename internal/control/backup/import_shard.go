package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/control/backup/importfile"
	"github.com/parcelwise/waybill/internal/model/operation"
	"github.com/parcelwise/waybill/internal/model/record"
)

// A request ends with the piece that reaches either of these. It then takes its owner about a millisecond, and fits a frame.
const importWeight, importBytes = 4 * record.MaxPieceWeight, 256 << 10

// A shardImport sends one shard its pieces, one request at a time.
type shardImport struct {
	*importer
	shard uint32
	// file is the name of the shard's mark.
	file uint64
	// mark is the shard's latest, or nil until the shard has been asked. Batch has the pieces that follow the first after.
	mark          *api.ImportMark
	after         uint64
	batch         []importfile.Piece
	weight, bytes int
	// held is a record for which the cut has queued something, while its pieces are being joined.
	held     *record.Piece
	heldLine int
}

func (im *importer) sendShard(ctx context.Context, shard uint32) error {
	s, queued := &shardImport{importer: im, shard: shard, file: im.name}, im.queued[shard]
	if im.DryRun && len(queued) == 0 {
		return nil
	}
	err := s.eachPiece(ctx, func(p importfile.Piece) error {
		key, begins := record.KeyOfPiece(p.Data)
		if begins {
			if err := s.release(ctx); err != nil {
				return err
			}
		}
		if queued[string(key)] == nil {
			return s.add(ctx, p)
		}
		next := new(record.Piece)
		if err := next.Decode(p.Data); err != nil {
			return err
		}
		if im.pieces.Add(-1); begins {
			s.held, s.heldLine = next, p.Line
		} else {
			s.held.Join(next)
		}
		return nil
	})
	if err == nil {
		err = s.release(ctx)
	}
	// The keys that are left have no record yet.
	for _, key := range slices.Sorted(maps.Keys(queued)) {
		if err == nil {
			s.held, s.heldLine = &record.Piece{Key: []byte(key), Begins: true}, queued[key][0].Line
			err = s.release(ctx)
		}
	}
	if err != nil {
		return err
	}
	return s.flush(ctx)
}

// eachPiece visits the shard's pieces in the order in which its mark counts them.
func (s *shardImport) eachPiece(ctx context.Context, visit func(importfile.Piece) error) error {
	if s.spool.isEmpty(s.shard) && len(s.queued[s.shard]) == 0 {
		return nil
	}
	response, err := s.send(ctx, &api.Import{Shard: s.shard, File: s.inOrder.name})
	if err != nil {
		return err
	} else if response.GetImported().Pieces > 0 {
		s.file = s.inOrder.name
		return s.inOrder.spool.each(s.shard, func(message []byte) error { return visit(spooledPiece(message)) })
	}
	return s.byKey.each(s.shard, func(place []byte) error {
		r := codec.NewReader(place)
		message, err := s.spool.at(s.shard, extent{int64(r.Uint()), int64(r.Uint())})
		if err != nil {
			return err
		}
		return visit(spooledPiece(message))
	})
}

// release applies to the held record all that is queued for it, as of the cut's time. So a follow-up is imported exactly if its record is.
func (s *shardImport) release(ctx context.Context) error {
	whole, queued := s.held, s.queued[s.shard]
	if s.held = nil; whole == nil {
		return nil
	}
	for _, q := range queued[string(whole.Key)] {
		if err := whole.Apply(operation.Pack(nil, q.FollowUp.Ops...), q.Client, q.Seq, s.cut); err != nil {
			s.Say(fmt.Sprintf("line %d: the record %q refuses this, as it would have in the old cluster, so settle it by hand: %q", q.Line, whole.Key, err))
			s.mu.Lock()
			s.result.Refused++
			s.mu.Unlock()
		}
	}
	delete(queued, string(whole.Key))
	if len(whole.Counters)+len(whole.States)+len(whole.Histories) == 0 {
		return nil
	}
	for _, p := range importfile.Split(nil, s.heldLine, whole) {
		s.pieces.Add(1)
		if err := s.add(ctx, p); err != nil {
			return err
		}
	}
	return nil
}

func (s *shardImport) add(ctx context.Context, p importfile.Piece) error {
	if s.DryRun {
		return nil
	}
	s.batch, s.weight, s.bytes = append(s.batch, p), s.weight+p.Weight, s.bytes+len(p.Data)
	if s.weight < importWeight && s.bytes < importBytes {
		return nil
	}
	return s.flush(ctx)
}

// flush returns once the shard has done the batch. The first request is empty, and only finds out what earlier runs have done.
func (s *shardImport) flush(ctx context.Context) error {
	s.weight, s.bytes = 0, 0
	for s.dropDone(); len(s.batch) > 0; s.dropDone() {
		request := &api.Import{Shard: s.shard, File: s.file, After: s.after}
		for i := 0; s.mark != nil && i < len(s.batch); i++ {
			request.Pieces = append(request.Pieces, s.batch[i].Data)
		}
		response, err := s.send(ctx, request)
		if err != nil {
			return err
		}
		if response.GetImported().Pieces < s.after {
			return errors.New("a forced recovery has undone some of what was imported")
		}
		s.count(response.GetImported())
	}
	return nil
}

func (s *shardImport) count(mark *api.ImportMark) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mark == nil {
		s.result.Earlier += mark.Created
	}
	s.result.Created += mark.Created - s.mark.GetCreated()
	s.result.Existed += mark.Existed - s.mark.GetExisted()
	s.result.Expired += mark.Expired - s.mark.GetExpired()
	s.mark = mark
}

// dropDone passes the pieces that the mark covers, and names those whose keys were taken. The shard
// forgets these only at the next request, so one run or another names each, wherever a run is killed.
func (s *shardImport) dropDone() {
	for ; len(s.batch) > 0 && s.after < s.mark.GetPieces(); s.batch = s.batch[1:] {
		s.after++
		s.sent.Add(1)
		if _, left := slices.BinarySearch(s.mark.Left, s.after); left {
			key, _ := record.KeyOfPiece(s.batch[0].Data)
			s.Say(fmt.Sprintf("line %d: %q exists already, and is left as it is", s.batch[0].Line, key))
		}
	}
}
