package archive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// A Bookmark is how far the reading back of one cut has got. That can take a day, so it must outlast the reader.
// It is the one object of a series that changes. No restore reads it, and its loss only has a reading begin anew.
type Bookmark struct {
	// Cut names the manifest, or is empty between two readings.
	Cut string `json:"cut,omitempty"`
	// Log and Parts count the plan's objects that have been read, and Trails are where that log has led each shard.
	Log    int        `json:"log,omitempty"`
	Parts  int        `json:"parts,omitempty"`
	Trails []position `json:"trails,omitempty"`
	// Damaged are the parts that were found so. Each reading begins with those that its cut still needs.
	Damaged []string `json:"damaged,omitempty"`
}

type position struct {
	Next uint64 `json:"next"`
	Time uint64 `json:"time"`
}

const bookmarkName = "bookmark"

// PutBookmark replaces the series' bookmark.
func (s Series) PutBookmark(ctx context.Context, b *Bookmark) error {
	data, err := json.Marshal(b)
	if err != nil {
		return err
	}
	stored, err := s.pack(nil, data)
	if err != nil {
		return err
	}
	return s.Bucket.Put(ctx, s.path("", bookmarkName), append(stored, sum(stored)...))
}

// Bookmark returns the series' bookmark, which is empty if it is missing, damaged, or of a key that has been given up.
func (s Series) Bookmark(ctx context.Context) (*Bookmark, error) {
	full := s.path("", bookmarkName)
	stored, err := s.read(ctx, full)
	if errors.Is(err, ErrBroken) && bucket.MayBeDamage(err) {
		_ = s.Bucket.Delete(ctx, full) // If it stays, each reading waits for it again.
	} else if err != nil && !errors.Is(err, ErrBroken) {
		return nil, err
	}
	b, end := new(Bookmark), len(stored)-hashSize
	if end < 0 || !bytes.Equal(stored[end:], sum(stored[:end])) {
		return b, nil
	}
	data, err := s.unpack(nil, stored[:end])
	if errors.Is(err, ErrKey) {
		return b, nil
	} else if err != nil {
		return nil, err
	}
	return b, json.Unmarshal(data, b)
}

// Interrupted returns the plan that a bookmark lies in. It returns nil if that is no longer kept, or the later plan p rests on none of its images.
func (p *Plan) Interrupted(ctx context.Context, b *Bookmark) (*Plan, error) {
	cut, ok := parseCut(b.Cut)
	if !ok || cut.Needs < p.Manifest.KeptFrom {
		return nil, nil
	}
	earlier, err := p.Series.PlanOf(ctx, cut)
	if errors.Is(err, ErrBroken) || errors.Is(err, errNotHeld) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for shard, image := range earlier.Images {
		if image.Is(p.Images[shard]) {
			return earlier, nil
		}
	}
	return nil, nil
}

// Is reports whether another image of the shard, which may be nil, is the same one.
func (i *Image) Is(other *Image) bool {
	return other != nil && i.Time == other.Time && i.Stamp == other.Stamp
}

// ReadBack is Audit, but reads the objects, as a restore would. It goes on from a bookmark that lies
// in this plan, and moves it. After each few objects it calls moved, but not before it has told of the damage that was known.
func (p *Plan) ReadBack(ctx context.Context, b *Bookmark, moved func(), bad func(*Image, error)) error {
	if b.Cut != p.Name {
		*b = Bookmark{Cut: p.Name, Damaged: b.Damaged}
	}
	known := map[string]bool{}
	for _, name := range b.Damaged {
		known[name] = true
	}
	var all, suspects []part
	for _, image := range p.Images {
		for _, name := range image.Parts {
			if all = append(all, part{image, name}); known[name] {
				suspects = append(suspects, part{image, name})
			}
		}
	}
	found := map[*Image]bool{}
	damaged, err := p.Series.readParts(ctx, suspects, found, bad)
	if err != nil {
		return err
	}
	b.Damaged = damaged
	if err := p.readLog(ctx, b, moved); err != nil {
		return err
	}
	for parts := range slices.Chunk(all[min(b.Parts, len(all)):], 4*Readers) {
		if damaged, err = p.Series.readParts(ctx, parts, found, bad); err != nil {
			return err
		}
		b.Parts, b.Damaged = b.Parts+len(parts), append(b.Damaged, damaged...)
		moved()
	}
	*b = Bookmark{Damaged: b.Damaged}
	return nil
}

// readLog leaves the bookmark just before a fault, so that the next reading meets it first.
func (p *Plan) readLog(ctx context.Context, b *Bookmark, moved func()) error {
	for {
		from, to := min(b.Log, len(p.Log)), min(b.Log+Readers, len(p.Log))
		trails := make([]*trail, len(p.Images))
		for i, image := range p.Images {
			t := newTrail(image, p.Log, p.Time)
			if t.from -= from; i < len(b.Trails) {
				t.next, t.time = b.Trails[i].Next, b.Trails[i].Time
			}
			trails[i] = t
		}
		err := p.Series.replay(ctx, source{p.Series.Get, Readers}, p.Log[from:to], trails, func(int) {}, TakeNothing)
		if err == nil && to == len(p.Log) {
			err = p.Series.checkEnds(trails)
		}
		if err != nil {
			return err
		}
		b.Log, b.Trails = to, b.Trails[:0]
		for _, t := range trails {
			b.Trails = append(b.Trails, position{t.next, t.time})
		}
		if to == len(p.Log) {
			return nil
		}
		moved()
	}
}

type part struct {
	image *Image
	name  string
}

// readParts returns a damaged part of each image that it adds to found, and tells bad of those images.
func (s Series) readParts(ctx context.Context, parts []part, found map[*Image]bool, bad func(*Image, error)) (damaged []string, err error) {
	faults := make([]error, len(parts))
	err = each(ctx, len(parts), func(ctx context.Context, i int) error {
		_, err := s.CheckPart(ctx, parts[i].name)
		if errors.Is(err, ErrBroken) {
			faults[i], err = err, nil
		}
		return err
	})
	for i, p := range parts {
		if faults[i] != nil && !found[p.image] {
			found[p.image], damaged = true, append(damaged, p.name)
			bad(p.image, faults[i])
		}
	}
	return damaged, err
}
