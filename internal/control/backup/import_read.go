package backup

import (
	"context"
	"io"

	"github.com/cespare/xxhash/v2"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/control/backup/importfile"
	"github.com/parcelwise/waybill/internal/model/record"
)

// A fileInOrder is named by a hash of its pieces in the file's order, and its marks count them in that order.
type fileInOrder struct {
	name  uint64
	spool *spool
}

// readPieces fills the spool, and im.inOrder. If that has a spool of its own, the file is read a second time beside the first.
func (im *importer) readPieces(ctx context.Context, file io.Reader) (contents *importfile.Contents, err error) {
	count := func(begins bool) {
		if im.pieces.Add(1); begins {
			im.result.Records++
		}
	}
	if im.inOrder.spool == im.spool {
		contents, im.inOrder.name, err = im.fill(ctx, im.spool, file, im.Options, count)
		return contents, err
	}
	copied, copying := io.Pipe()
	second := make(chan error)
	go func() {
		trimming := im.Options
		trimming.TrimEvents = true
		var err error
		_, im.inOrder.name, err = im.fill(ctx, im.inOrder.spool, copied, trimming, func(bool) {})
		_, _ = io.Copy(io.Discard, copied) // The first reading must get to its own error.
		second <- err
	}()
	contents, _, err = im.fill(ctx, im.spool, io.TeeReader(file, copying), im.Options, count)
	copying.Close()
	if failure := <-second; err == nil {
		err = failure
	}
	return contents, err
}

// fill sorts a file's pieces into a spool, and returns their hash in the file's order.
func (im *importer) fill(ctx context.Context, into *spool, file io.Reader, options importfile.Options, count func(begins bool)) (*importfile.Contents, uint64, error) {
	sum := xxhash.New()
	_, _ = sum.Write(codec.AppendBytes(nil, im.Label)) // It can't fail.
	var message []byte
	contents, err := importfile.Read(ctx, file, options, func(p importfile.Piece) error {
		key, begins := record.KeyOfPiece(p.Data)
		count(begins)
		_, _ = sum.Write(p.Data)
		message = append(codec.AppendUints(message[:0], uint64(p.Line), uint64(p.Weight)), p.Data...)
		return into.add(api.ShardOf(codec.ViewString(key), im.shards), message)
	})
	return contents, sum.Sum64(), err
}

func spooledPiece(message []byte) importfile.Piece {
	r := codec.NewReader(message)
	return importfile.Piece{Line: int(r.Uint()), Weight: int(r.Uint()), Data: r.Take(r.Len())}
}
