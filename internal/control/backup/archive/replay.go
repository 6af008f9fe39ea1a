package archive

import (
	"context"
	"slices"

	"github.com/parcelwise/waybill/internal/control/backup/feed"
)

// A trail follows one shard's log from one of its images.
//
// A generation and an index do not name an entry. If disks are put back, the log goes on from an earlier
// index with other entries, and the series has both. So a trail begins at the object that its image names,
// and holds each run to the shard time that it has got to, which two histories do not share.
type trail struct {
	image *Image
	// until is the shard time to pass. The log's objects from the number from, and before the number to, are its own.
	until    uint64
	from, to int

	// next is the index of the entry that is due, and time the shard's before that.
	next, time uint64
}

// newTrail is given the names of the objects that the trail may use, oldest first.
func newTrail(image *Image, log []string, until uint64) *trail {
	from, _ := slices.BinarySearch(log, Timestamp(max(image.Stamp, image.LogStamp)))
	return &trail{image: image, until: until, from: from + image.Skip, to: len(log), next: image.Index + 1, time: image.Time}
}

// ignores reports whether a run is of no use. Backups of 1.0.0 have no Skip, so runs from before a first image are told by what they hold.
func (t *trail) ignores(run *feed.Run) bool {
	if t.image.First && t.next == t.image.Index+1 && (run.Contradicts(t.image.Index, t.time) || run.GoesBack(t.next, t.time)) {
		return true
	}
	return run.Generation != t.image.Generation || run.Next > t.next
}

// follow gives take the run's entries that are due, and not after until. It reports whether the run is of the trail's history.
func (t *trail) follow(run *feed.Run, take func(shard uint32, data []byte) error) (fits bool, err error) {
	if t.ignores(run) {
		return true, nil
	}
	if run.Contradicts(t.next-1, t.time) {
		return false, nil
	}
	for ; t.next < run.End(); t.next++ {
		e := run.Entries[t.next-run.Next]
		if len(e.Data) == 0 {
			continue
		}
		if e.Time < t.time {
			return false, nil
		}
		if t.time = e.Time; t.time <= t.until {
			if err := take(run.Shard, e.Data); err != nil {
				return true, err
			}
		}
	}
	return true, nil
}

// Replay gives take, in each shard's order, the entries between its image and the plan's time.
// It fails unless every shard's log is unbroken, and of one history, from its image to beyond that time.
func (p *Plan) Replay(ctx context.Context, read func(size int), take func(shard uint32, data []byte) error) error {
	return p.replay(ctx, p.Images, source{p.Series.Get, Readers}, read, take)
}

func (p *Plan) replay(ctx context.Context, images []*Image, from source, read func(size int), take func(shard uint32, data []byte) error) error {
	var trails []*trail
	for _, image := range images {
		trails = append(trails, newTrail(image, p.Log, p.Time))
	}
	if err := p.Series.replay(ctx, from, p.Log, trails, read, take); err != nil {
		return err
	}
	return p.Series.checkEnds(trails)
}

// TakeNothing is for a replay that only checks.
func TakeNothing(uint32, []byte) error { return nil }

// A getter is Series.Get, or one that also knows what need not be there.
type getter func(ctx context.Context, name string) ([]byte, error)

// A source gives a replay its objects, so many at once.
type source struct {
	get    getter
	atOnce int
}

func (s Series) replay(ctx context.Context, from source, log []string, trails []*trail, read func(size int), take func(shard uint32, data []byte) error) error {
	byShard, number := map[uint32][]*trail{}, 0
	for _, t := range trails {
		byShard[t.image.Shard] = append(byShard[t.image.Shard], t)
	}
	follow := func(run *feed.Run) error {
		for _, t := range byShard[run.Shard] {
			if number < t.from || number >= t.to {
				continue
			}
			if fits, err := t.follow(run, take); err != nil {
				return err
			} else if !fits {
				return broken("in %v, the log of shard %d is of two histories, which part before entry %d", s, run.Shard, t.next)
			}
		}
		return nil
	}
	for names := range slices.Chunk(log, from.atOnce) {
		objects := make([][]byte, len(names))
		err := eachOf(ctx, len(names), from.atOnce, func(ctx context.Context, i int) (err error) {
			objects[i], err = from.get(ctx, names[i])
			return err
		})
		for i := 0; err == nil && i < len(objects); i, number = i+1, number+1 {
			read(len(objects[i]))
			err = feed.EachRun(objects[i], follow)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s Series) checkEnds(trails []*trail) error {
	for _, t := range trails {
		if t.time <= t.until {
			return broken("in %v, the log of shard %d breaks off at entry %d, before %s", s, t.image.Shard, t.next, Describe(t.until))
		}
	}
	return nil
}
