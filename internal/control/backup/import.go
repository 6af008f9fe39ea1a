package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/control/backup/importfile"
	"github.com/parcelwise/waybill/internal/model/record"
)

// An import reads and checks the whole file before it changes anything, and sorts the records by shard meanwhile.
// It then sends each shard its pieces (import_shard.go). The shards keep track of how far they have got with the file,
// which they know by a hash of its records. So the command keeps no state, and a second run may be on another machine.

// ImportConfig says what to import.
type ImportConfig struct {
	File    io.Reader
	Options importfile.Options
	// Label goes into the file's hash, so that the shards take the file for a new one.
	Label string
	// Scratch is a directory with room for the file, or "" for the system's.
	Scratch string
	// DryRun stops once the file is checked.
	DryRun bool
	Say    func(string)
}

// Imported sums up all runs on one file.
type Imported struct {
	// Records is how many the file has. If a cut has queued something for a key without a record, that may create one more.
	Records uint64 `json:"records"`
	Created uint64 `json:"created"`
	// Earlier counts those of Created that an earlier run had created.
	Earlier uint64 `json:"earlier"`
	// Existed counts the records whose keys were taken, and Expired those that were past their deadlines.
	Existed uint64 `json:"existed"`
	Expired uint64 `json:"expired"`
}

type importer struct {
	ImportConfig
	cluster *remote
	shards  int
	file    uint64
	spool   *spool
	cut     uint64
	// queued has what the cut has queued, by shard and key.
	queued []map[string][]importfile.Queued
	// pieces counts those in the spool, and sent those that their shards have done.
	pieces, sent atomic.Int64

	mu     sync.Mutex
	result Imported
}

// Import creates the records of a file, and leaves alone any that exist. It may be stopped at any time, and called again.
func Import(ctx context.Context, client *admin.Client, config ImportConfig) (*Imported, error) {
	cluster, err := connect(ctx, client)
	if err != nil {
		return nil, err
	}
	defer cluster.close()
	im := &importer{ImportConfig: config, cluster: cluster, shards: cluster.view().Settings.Shards}
	// This also finds a lack of the role or of the format before a long file is read.
	if _, err := im.send(ctx, &api.Import{}); err != nil {
		return nil, err
	}
	im.Options.Now = api.MaxSeq // The file may be a pipe from a cluster that goes on writing, so checkShards looks at the time.
	if im.spool, err = newSpool(im.Scratch, im.shards); err != nil {
		return nil, err
	}
	defer im.spool.file.Close()
	if err = im.read(ctx); err == nil {
		err = im.checkShards(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nThis run has imported nothing", err)
	}
	if !im.DryRun {
		if err := im.sendAll(ctx); err != nil {
			return nil, fmt.Errorf("the import is incomplete, so run it again: %w", err)
		}
	}
	return &im.result, nil
}

// read fills the spool, and works out the file's hash.
func (im *importer) read(ctx context.Context) error {
	read, sum := newMeter(), xxhash.New()
	defer showProgress(im.Say, func() string { return fmt.Sprintf("checking the file: %v", read) })()
	_, _ = sum.Write(codec.AppendBytes(nil, im.Label)) // It can't fail.
	var message []byte
	contents, err := importfile.Read(ctx, io.TeeReader(im.File, counted{io.Discard, read}), im.Options, func(p importfile.Piece) error {
		key, begins := record.KeyOfPiece(p.Data)
		if im.pieces.Add(1); begins {
			im.result.Records++
		}
		_, _ = sum.Write(p.Data)
		message = append(codec.AppendUints(message[:0], uint64(p.Line), uint64(p.Weight)), p.Data...)
		return im.spool.add(api.ShardOf(codec.ViewString(key), im.shards), message)
	})
	if err != nil {
		return err
	}
	im.cut, im.queued = contents.Cut, make([]map[string][]importfile.Queued, im.shards)
	im.file = sum.Sum64() + contents.Cut
	count := 0
	for key, queued := range contents.Queued {
		shard := api.ShardOf(key, im.shards)
		if im.queued[shard] == nil {
			im.queued[shard] = map[string][]importfile.Queued{}
		}
		im.queued[shard][key], count = queued, count+len(queued)
		var encoded []byte
		for _, q := range queued {
			encoded = api.AppendMessage(encoded, q.QueuedFollowUp)
		}
		im.file += xxhash.Sum64(encoded) // A sum does not depend on the map's order.
	}
	if im.cut != 0 {
		im.Say(fmt.Sprintf("this is the cut of %s, with %d queued follow-ups and commits to finish", archive.Describe(im.cut), count))
	}
	for _, note := range contents.Notes {
		im.Say(note)
	}
	return nil
}

// eachPiece visits a shard's, in the file's order.
func (im *importer) eachPiece(shard uint32, visit func(importfile.Piece) error) error {
	return im.spool.each(shard, func(message []byte) error {
		r := codec.NewReader(message)
		return visit(importfile.Piece{Line: int(r.Uint()), Weight: int(r.Uint()), Data: r.Take(r.Len())})
	})
}

// checkShards refuses a file that has a key twice, or a seq from the future. It holds the keys of only a few shards at a time.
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

func (im *importer) checkShard(ctx context.Context, shard uint32, now uint64) error {
	for _, queued := range im.queued[shard] {
		if i := slices.IndexFunc(queued, func(q importfile.Queued) bool { return q.Seq > now }); i >= 0 {
			return &importfile.LineError{Line: queued[i].Line, Err: fmt.Errorf("the seq %d %w", queued[i].Seq, record.ErrSeqAhead)}
		}
	}
	lines, piece := map[string]int{}, new(record.Piece)
	return im.eachPiece(shard, func(p importfile.Piece) error {
		err := cmp.Or(piece.Decode(p.Data), piece.Check(now))
		if earlier, seen := lines[string(piece.Key)]; piece.Begins && seen {
			err = fmt.Errorf("line %d has the key %q too: a record takes one line of JSON, or rows of CSV that follow one another", earlier, piece.Key)
		}
		if err != nil {
			return &importfile.LineError{Line: p.Line, Err: err}
		}
		lines[string(piece.Key)] = p.Line
		return ctx.Err()
	})
}

// sendAll keeps a few shards of each node busy.
func (im *importer) sendAll(ctx context.Context) error {
	defer showProgress(im.Say, func() string {
		im.mu.Lock()
		defer im.mu.Unlock()
		return fmt.Sprintf("importing: %d%%, %s records created", 100*im.sent.Load()/max(im.pieces.Load(), 1), humanize.Comma(int64(im.result.Created)))
	})()
	group, ctx := errgroup.WithContext(ctx)
	queues := map[cluster.NodeID]chan uint32{}
	for shard, place := range im.cluster.view().Shards {
		if queues[place.Owner] == nil {
			queues[place.Owner] = make(chan uint32, im.shards)
		}
		queues[place.Owner] <- uint32(shard)
	}
	for _, queue := range queues {
		close(queue)
		for range perNode {
			group.Go(func() error {
				for shard := range queue {
					if err := im.sendShard(ctx, shard); err != nil {
						return fmt.Errorf("shard %d: %w", shard, err)
					}
				}
				return nil
			})
		}
	}
	return group.Wait()
}

// send repeats a request until its shard answers with a mark.
func (im *importer) send(ctx context.Context, pieces *api.Import) (*api.Response, error) {
	var body bytes.Buffer
	out := feed.NewWriter(&body)
	_, _ = out.Write(api.AppendMessage(nil, pieces)) // A buffer can't fail.
	_ = out.End()
	response := new(api.Response)
	return response, im.cluster.persist(ctx, func() error {
		if im.cluster.view().Retired {
			return final{fmt.Errorf("%w: import into the cluster that took its place", ErrRetired)}
		}
		req := request{
			node: im.cluster.view().Shards[pieces.Shard].Owner, method: "POST", path: feed.ImportPath,
			query: shardQuery(pieces.Shard), body: bytes.NewReader(body.Bytes()), patience: timeout.Reply,
		}
		return im.cluster.stream(ctx, req, func(in io.Reader) error {
			encoded, err := feed.NewReader(in).Message()
			if response.Reset(); err == nil && (response.UnmarshalVT(encoded) != nil || response.GetImported() == nil) {
				return errors.New("the node's answer has no mark")
			}
			return err
		})
	})
}
