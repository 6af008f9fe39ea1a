package sim

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/wal"
)

var errDisk = errors.New("the simulated disk has failed")

// image is all that a node finds when it starts.
type image struct {
	files *vfs.MemFS
	store *state.Memory
	// copies counts how often the files have been copied, which a real file system shows in their inodes.
	copies int
	// volume is the serial of the volume that holds them.
	volume int
}

// clone returns what a crash would leave. A killed process loses nothing that
// it wrote, and a power cut all that was not synced. Shares in between would
// depend on the order of a map, so files tears writes instead.
func (i image) clone(d dice, keepUnsynced bool) image {
	config := vfs.CrashCloneCfg{RNG: newDice(d.Uint64()).Rand}
	if keepUnsynced {
		config.UnsyncedDataPercent = 100
	}
	store, _ := i.store.Crash()
	return image{files: i.files.CrashClone(config), store: store, copies: i.copies, volume: i.volume}
}

// disk is one life of a machine's directory.
type disk struct {
	image
	id   cluster.DiskID
	dice dice
	// backup is an earlier image, to roll back to.
	backup *image
	// harmed is set once the simulator has damaged the disk, and gone once no machine has it.
	harmed, gone bool
	// used is set once a node has opened it. setAside are the earlier lives in the same files.
	used     bool
	setAside []cluster.DiskID
	// foreign has the shards in which it holds entries that a copy of the cluster made.
	foreign map[uint32]bool
	// garbled is set once a write has broken off inside a sector, which no real disk should do.
	garbled bool
	// mayGarble reports whether that may happen now.
	mayGarble func() bool
	// tail is the last write to the log that was synced, and nextTail the last of all.
	tail, nextTail stretch

	// fuse counts the changes left before all of them fail. It is negative for never.
	fuse      int
	storeFuse storeFuse

	// synced has all bytes that the log ever synced, also decoded, and installed the latest
	// entry of each shard that came in a snapshot. They are for the checkers.
	synced, unsynced []byte
	index            blockIndex
	decoder          logDecoder
	installed        map[uint32]uint64
}

func (w *world) newDisk() *disk {
	id := cluster.DiskID(w.firstDisk + len(w.disks) + 1)
	d := &disk{
		image:     image{files: vfs.NewCrashableMem(), store: state.NewMemory()},
		id:        id,
		dice:      w.dice,
		fuse:      -1,
		mayGarble: func() bool { return w.mayHarmDisk(w.disks[id]) },
		installed: make(map[uint32]uint64),
	}
	w.disks[id] = d
	return d
}

func (d *disk) crash(keepUnsynced bool) {
	d.image, d.fuse = d.clone(d.dice, keepUnsynced), -1
	if keepUnsynced {
		d.noteSync()
	}
	d.unsynced, d.nextTail = nil, d.tail
}

func (d *disk) noteWritten(sectors []byte) {
	from := len(d.unsynced)
	for sector := range slices.Chunk(sectors, wal.SectorSize) {
		d.unsynced = append(d.unsynced, sector[:min(len(sector), wal.SectorContent)]...)
	}
	d.unsynced = append(d.unsynced, d.decoder.decode(d.unsynced[from:])...)
}

func (d *disk) noteSync() {
	if len(d.synced)+len(d.unsynced) > cap(d.synced) {
		d.synced = slices.Grow(d.synced, len(d.synced)) // Append alone would copy a long log many times over.
	}
	d.synced = append(d.synced, d.unsynced...)
	d.unsynced, d.tail = d.unsynced[:0], d.nextTail
}

// hasSynced reports whether an entry was ever durable here. It goes by the bytes that reached the
// file system, and not by what the node believes. Beyond the last reach bytes, it may miss an entry.
func (d *disk) hasSynced(shard uint32, e *loggedEntry, reach int) bool {
	recent := d.synced[max(0, len(d.synced)-reach):]
	return d.installed[shard] >= e.index || d.index.finds(d.synced, e.data) || bytes.Contains(recent, e.data)
}

// change fails if the fuse has blown.
func (d *disk) change() error {
	if d.fuse == 0 {
		return errDisk
	}
	if d.fuse > 0 {
		d.fuse--
	}
	return nil
}

// mount returns the file system for one run of the node.
func (d *disk) mount() vfs.FS {
	return errorfs.Wrap(files{FS: d.files, disk: d}, failing(d.change))
}

// failing asks change before anything is written.
func failing(change func() error) errorfs.Injector {
	return errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
			return nil
		}
		return change()
	})
}

// files watches the log's segments being written.
type files struct {
	vfs.FS
	disk *disk
}

func (fs files) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := fs.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return file{File: opened, disk: fs.disk, name: name}, nil
}

type file struct {
	vfs.File
	disk *disk
	name string
}

// stretch is a part of a file.
type stretch struct {
	name           string
	offset, length int
}

// WriteAt may tear the last write before the disk fails.
func (f file) WriteAt(p []byte, offset int64) (int, error) {
	d := f.disk
	if d.fuse == 0 && d.dice.chance(0.7) {
		f.tear(p, offset)
		// What has reached the file may well be a whole batch.
		reached := make([]byte, len(p))
		n, _ := f.File.ReadAt(reached, offset)
		d.noteWritten(reached[:n])
		return 0, errDisk
	}
	d.noteWritten(p)
	d.nextTail = stretch{name: f.name, offset: int(offset), length: len(p)}
	return f.File.WriteAt(p, offset)
}

// tear writes any of the sectors, as a loss of power does. Or it stops at any byte after
// the segment's header, which may leave exactly what a flipped bit would, and so counts as harm.
func (f file) tear(p []byte, offset int64) {
	if d := f.disk; offset > 0 && d.dice.chance(0.5) && d.mayGarble() {
		d.garbled = true
		_, _ = f.File.WriteAt(p[:d.dice.IntN(len(p))], offset)
		return
	}
	for sector := range slices.Chunk(p, wal.SectorSize) {
		if f.disk.dice.chance(0.5) {
			_, _ = f.File.WriteAt(sector, offset)
		}
		offset += wal.SectorSize
	}
}

func (f file) SyncData() error {
	f.disk.noteSync()
	return f.File.SyncData()
}
