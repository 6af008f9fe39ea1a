package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/timeout"
	"github.com/parcelwise/waybill/internal/control/admin"
	"github.com/parcelwise/waybill/internal/control/backup/archive"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/control/backup/importfile"
)

// An import reads and checks the whole file before it changes anything, and sorts the records by shard meanwhile.
// It then sends each shard its pieces, in the order of their keys (import_shard.go). The shards keep track of how far they have
// got with the file, which they know by a hash of its records that does not depend on their order.
// So the command keeps no state, and a second run may be on another machine.

// ImportConfig says what to import.
type ImportConfig struct {
	File    io.Reader
	Options importfile.Options
	// Label goes into the file's hash, so that the shards take the file for a new one.
	Label string
	// Scratch is a directory with room for the file, or "" for the system's.
	Scratch string
	// DryRun sends the shards nothing.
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
	// Refused counts a cut's follow-ups that the old cluster had refused, or that their records refuse now. A person must settle each.
	Refused uint64 `json:"refused"`
}

type importer struct {
	ImportConfig
	cluster *remote
	shards  int
	// name is the file's hash.
	name uint64
	// inOrder is the file as an import that version 1.4.0 has begun knows it.
	inOrder fileInOrder
	// spool has the pieces in the file's order, and byKey their places there in the order of their keys.
	spool, byKey *spool
	cut          uint64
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
	if im.byKey, err = newSpool(im.Scratch, im.shards); err != nil {
		return nil, err
	}
	defer im.byKey.file.Close()
	// Only the events of a CSV file can have been read otherwise.
	if im.inOrder.spool = im.spool; len(im.Options.Histories) > 0 {
		if im.inOrder.spool, err = newSpool(im.Scratch, im.shards); err != nil {
			return nil, err
		}
		defer im.inOrder.spool.file.Close()
	}
	if err = im.read(ctx); err == nil {
		err = im.checkShards(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("%w\nThis run has imported nothing", err)
	}
	if err := im.sendAll(ctx); err != nil {
		return nil, fmt.Errorf("the import is incomplete, so run it again: %w", err)
	}
	return &im.result, nil
}

// read fills the spool, and begins the file's name.
func (im *importer) read(ctx context.Context) error {
	read := newMeter()
	defer showProgress(im.Say, func() string { return fmt.Sprintf("checking the file: %v", read) })()
	contents, err := im.readPieces(ctx, io.TeeReader(im.File, counted{io.Discard, read}))
	if err != nil {
		return err
	}
	im.cut, im.queued = contents.Cut, make([]map[string][]importfile.Queued, im.shards)
	im.result.Refused = uint64(contents.Refused)
	count, ofQueued := 0, uint64(0)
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
		ofQueued += xxhash.Sum64(encoded) // A sum does not depend on the map's order.
	}
	// The name leaves the cut's time out, as a continuous backup of an idle cluster goes on making cuts with the same records.
	im.name, im.inOrder.name = xxhash.Sum64String(im.Label)+ofQueued, im.inOrder.name+ofQueued+im.cut
	if im.cut != 0 {
		im.Say(fmt.Sprintf("this is the cut of %s, with %d queued follow-ups and commits to finish", archive.Describe(im.cut), count))
	}
	for _, note := range contents.Notes {
		im.Say(note)
	}
	return nil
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
