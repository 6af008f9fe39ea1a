package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/durable"
)

// The manifest is a log of edits, of which the first adds everything. It ends at the first
// that fails its checksum. The mark tells whether that one was torn by a crash, or damaged since.
//
//	edit   checksum (4 bytes), size (4), progress, loose slots, shards, ids of removed segments, segments
const (
	manifestName, nextManifestName = "MANIFEST", "MANIFEST.next"

	editHeaderSize = 8
	// The manifest is written anew when it has grown so many times.
	manifestGrowth = 4
)

// manifest is guarded by Store.writing.
type manifest struct {
	file            vfs.File
	size, firstSize int
	// taintedAt is the earliest of the removed segments that the file still describes, with their first and last keys.
	taintedAt uint64
	writtenAt uint64
}

// logEdit makes the edit that leads to next durable.
func (s *Store) logEdit(next *view, e *edit) error {
	m := &s.manifest
	if m.size > manifestGrowth*(m.firstSize+s.sizes.frame) {
		return s.writeManifest(next)
	}
	m.taintedAt = earlier(m.taintedAt, firstTainted(e.removed))
	return m.append(s.encodeEdit(next, e))
}

func (m *manifest) append(encoded []byte) error {
	m.size += len(encoded)
	if _, err := m.file.Write(encoded); err != nil {
		return err
	}
	return m.file.Sync()
}

// writeManifest replaces the manifest by one that has only v.
func (s *Store) writeManifest(v *view) error {
	path := s.fs.PathJoin(s.dir, nextManifestName)
	if err := s.manifest.close(); err != nil {
		return err
	}
	file, err := s.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	encoded := s.encodeEdit(v, &edit{added: v.all(), shards: v.shards})
	s.manifest = manifest{file: file, firstSize: len(encoded), writtenAt: s.now()}
	if err := s.manifest.append(encoded); err != nil {
		return err
	}
	if err := s.fs.Rename(path, s.fs.PathJoin(s.dir, manifestName)); err != nil {
		return err
	}
	return durable.SyncOn(s.fs, s.dir)
}

func (s *Store) syncManifest() error {
	path := s.fs.PathJoin(s.dir, manifestName)
	if _, err := s.fs.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncOn(s.fs, s.dir))
}

func (m *manifest) close() error {
	file := m.file
	if m.file = nil; file == nil {
		return nil
	}
	return file.Close()
}

func (s *Store) encodeEdit(next *view, e *edit) []byte {
	last, loose := s.slots.toSave()
	// To grow step by step would leave five times its size in garbage.
	const besideSummary, besideShards = 24, 4 << 10
	size := besideShards
	for _, t := range e.shards {
		size += besideSummary + len(t.summary)
	}
	buf := codec.AppendUints(make([]byte, editHeaderSize, size), next.epoch, next.replayFrom, s.lastNumber.Load(), s.scrubbing.reached.Load())
	buf = codec.AppendUints(buf, uint64(last), uint64(len(loose)))
	for _, slot := range loose {
		buf = codec.AppendUint(buf, slot)
	}
	buf = codec.AppendUint(buf, len(e.shards))
	for _, shard := range slices.Sorted(maps.Keys(e.shards)) {
		t := e.shards[shard]
		buf = codec.AppendBool(codec.AppendUints(buf, uint64(shard), uint64(t.slot)), t.lost)
		buf = codec.AppendBytes(codec.AppendUint(codec.AppendBool(buf, t.summarized), t.keptFrom), t.summary)
	}
	buf = codec.AppendUint(buf, len(e.removed))
	for _, removed := range e.removed {
		buf = codec.AppendUint(buf, removed.id)
	}
	var described []byte
	for _, segment := range slices.Concat(e.added, e.marked) {
		described = segment.appendTo(described[:0])
		buf = codec.AppendBytes(codec.AppendUint(buf, segment.id), described)
	}
	binary.LittleEndian.PutUint32(buf[4:], uint32(len(buf)))
	binary.LittleEndian.PutUint32(buf, crc32.Checksum(buf[4:], castagnoli))
	return buf
}

// nextEdit splits off the first edit, less its header. It returns nil if there is no whole one.
func nextEdit(data []byte) (encoded, rest []byte) {
	if len(data) < editHeaderSize {
		return nil, nil
	}
	size := int(binary.LittleEndian.Uint32(data[4:]))
	if size <= editHeaderSize || size > len(data) || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:size], castagnoli) {
		return nil, nil
	}
	return data[editHeaderSize:size], data[size:]
}

// readManifest returns an empty view if there is no manifest.
func (s *Store) readManifest() (*view, error) {
	data, err := s.manifestBytes()
	if durable.BadSector(err) {
		return nil, damaged("%s: %v", manifestName, err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	v, described := &view{shards: map[uint32]tenancy{}}, map[uint64][]byte{}
	for encoded, rest := nextEdit(data); encoded != nil; encoded, rest = nextEdit(rest) {
		r := codec.NewReader(encoded)
		if s.replayEdit(&r, v, described); r.Err() != nil {
			return nil, damaged("%s: %v", manifestName, r.Err())
		}
	}
	var all edit
	for _, id := range slices.Sorted(maps.Keys(described)) {
		r := codec.NewReader(described[id])
		if all.added = append(all.added, s.readSegment(id, &r)); r.Err() != nil {
			return nil, damaged("%s, segment %d: %v", manifestName, id, r.Err())
		}
	}
	filled := v.with(&all)
	filled.epoch = v.epoch
	return filled, nil
}

func (s *Store) manifestBytes() ([]byte, error) {
	file, err := s.fs.Open(s.fs.PathJoin(s.dir, manifestName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (s *Store) replayEdit(r *codec.Reader, v *view, described map[uint64][]byte) {
	v.epoch, v.replayFrom = r.Uint(), r.Uint()
	s.lastNumber.Store(r.Uint())
	s.scrubbing.reached.Store(r.Uint())
	s.slots.last, s.slots.loose = slot(r.Uint()), nil
	for range r.Count() {
		s.slots.loose = append(s.slots.loose, slot(r.Uint()))
	}
	for range r.Count() {
		shard := uint32(r.Uint())
		v.shards[shard] = tenancy{slot: slot(r.Uint()), lost: r.Bool(), summarized: r.Bool(), keptFrom: r.Uint(), summary: string(r.Bytes())}
	}
	for range r.Count() {
		delete(described, r.Uint())
	}
	for r.More() {
		id := r.Uint()
		described[id] = r.Bytes()
	}
}
