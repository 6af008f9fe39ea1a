package longlog

import (
	"errors"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/durable"
)

const (
	manifestName = "manifest"
	// All volumes would be lost with the manifest. So its file has it twice, each in whole pages of this size.
	manifestPage = 4096
)

// manifest is all that a start reads.
type manifest struct {
	// renewed is stored last. An older manifest has its padding there, or nothing.
	clock, renewed time.Duration
	own            series
	// shards may have two for one shard: its replica, and then the one that the store was about to put in its place.
	shards []listed
}

type listed struct {
	shard uint32
	shardLog
}

// save makes the manifest durable, and with it the names of the node's own volumes.
func (l *Log) save(coming []listed) error {
	l.measure()
	m := manifest{clock: l.now(), renewed: l.Renewed(), own: l.own}
	m.shards = make([]listed, 0, tracks*len(l.tracks[0].shards)+len(coming))
	l.each(func(shard uint32, s *shardLog) {
		if s.held() {
			m.shards = append(m.shards, listed{shard, *s})
		}
	})
	m.shards, l.savedAt = append(m.shards, coming...), m.clock
	return l.writeManifest(&m)
}

func (l *Log) writeManifest(m *manifest) error {
	files, path := l.config.FS, l.join(manifestName)
	file, err := files.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(slices.Repeat(m.encode(), 2))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := files.Rename(path+".new", path); err != nil {
		return err
	}
	return durable.SyncOn(files, l.config.Dir)
}

func (m *manifest) encode() []byte {
	buf := appendSeries(codec.AppendUints(nil, uint64(m.clock), uint64(len(m.shards))), &m.own)
	for _, s := range m.shards {
		buf = appendMark(codec.AppendUints(buf, uint64(s.shard), s.generation, s.base, s.since, s.lastVolume, s.prior), s.filed)
		parts := s.liveParts()
		buf = codec.AppendUint(buf, len(parts))
		for _, p := range parts {
			buf = codec.AppendUints(appendSeries(buf, p.series), p.first, p.last)
		}
	}
	buf = codec.AppendUints(buf, uint64(m.renewed))
	padding := -(len(buf) + crc32.Size) & (manifestPage - 1)
	return seal(append(buf, make([]byte, padding)...), 0)
}

func (l *Log) readManifest() (m manifest, err error) {
	file, err := l.config.FS.Open(l.join(manifestName))
	if err != nil {
		return m, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return m, err
	}
	half := make([]byte, info.Size()/2)
	for _, offset := range []int{0, len(half)} {
		if _, err = file.ReadAt(half, int64(offset)); err == nil || err == io.EOF {
			if m, err = decodeManifest(half); err == nil {
				break
			}
		}
	}
	return m, err
}

func decodeManifest(sealed []byte) (m manifest, err error) {
	data, err := unseal(sealed)
	if err != nil {
		return m, err
	}
	r := codec.NewReader(data)
	m.clock, m.shards, m.own = time.Duration(r.Uint()), make([]listed, r.Count()), readSeries(&r)
	for i := range m.shards {
		s := &m.shards[i]
		s.shard, s.generation, s.base, s.since, s.lastVolume, s.prior = uint32(r.Uint()), r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Uint()
		s.filed = readMark(&r)
		for range r.Count() {
			s.parts = append(s.parts, part{new(readSeries(&r)), r.Uint(), r.Uint()})
		}
	}
	if r.More() {
		m.renewed = time.Duration(r.Uint())
	}
	return m, r.Err()
}

func appendSeries(buf []byte, s *series) []byte {
	return codec.AppendUints(buf, s.id, s.first, s.next, s.start, s.end, uint64(s.made), uint64(s.began))
}

func readSeries(r *codec.Reader) series {
	return series{id: r.Uint(), first: r.Uint(), next: r.Uint(), start: r.Uint(), end: r.Uint(), made: time.Duration(r.Uint()), began: time.Duration(r.Uint())}
}
