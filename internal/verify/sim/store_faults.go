package sim

import (
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/parcelwise/waybill/internal/storage/state"
	"github.com/parcelwise/waybill/internal/storage/store"
)

// cutInStore ends a process between two of its store's changes to the disk, perhaps during recovery.
func (w *world) cutInStore(m *machine) {
	if w.dice.chance(0.2) {
		w.crash(m)
	}
	// Most changes are to tables that nothing names yet. The few that make a commit matter more.
	m.disk.storeFuse = pick(w.dice,
		storeFuse{left: 1 + w.dice.IntN(200)},
		storeFuse{left: 1 + w.dice.IntN(12), only: "MANIFEST"},
		storeFuse{left: 1 + w.dice.IntN(3), only: "waybill-"})
}

// storeFuse counts down the store's changes to the files that have only in their names. It is off at 0.
type storeFuse struct {
	left int
	only string
}

// cutImage is the files as a crash would have left them.
type cutImage struct {
	files        *vfs.MemFS
	keepUnsynced bool
}

// mount counts the store's changes to the disk. The cut only takes an image.
// The call runs to its end, and what it did since is thrown away.
func (s *realStore) mount() vfs.FS {
	p, w, d := s.process, s.process.world, s.process.machine.disk
	files := d.files
	return errorfs.Wrap(files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		// The last reader of a table deletes it, and the node then goes on. An image from there would be one from its past.
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose || op.Kind == errorfs.OpRemove {
			return nil
		}
		if op.Kind == errorfs.OpLink {
			// A read has met a bad block, and the node may go on for a moment. An image from now would be one from its past.
			d.storeFuse = storeFuse{}
		}
		if p.ended || w.calm || d.storeFuse.left == 0 || !strings.Contains(op.Path, d.storeFuse.only) {
			return nil
		}
		if d.storeFuse.left--; d.storeFuse.left == 0 {
			s.cut = cutFiles(w.dice, files)
		}
		return nil
	}))
}

// cutFiles keeps all that was not synced, or none of it, or in the store's directory any part of it.
func cutFiles(d dice, files *vfs.MemFS) *cutImage {
	seed := d.Uint64()
	written := files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: newDice(0).Rand})
	synced := files.CrashClone(vfs.CrashCloneCfg{})
	switch d.IntN(3) {
	case 0:
		return &cutImage{files: written, keepUnsynced: true}
	case 1:
		if _, err := synced.Stat(storeDir); err != nil {
			break
		}
		// A file whose name reaches the disk by chance has at least the bytes that were synced.
		syncStoreDir(files)
		named := files.CrashClone(vfs.CrashCloneCfg{})
		for _, path := range storeFiles(named) {
			safe, all := len(readFile(named, path)), readFile(written, path)
			if own := newDice(seed ^ xxhash.Sum64String(path)); own.chance(0.5) {
				writeFile(synced, path, all[:safe+own.IntN(len(all)-safe+1)])
			}
		}
	}
	return &cutImage{files: synced}
}

// fallBackToCut leaves the machine with the image of its disk. The change
// that was under way may have taken effect or not, and the model follows suit.
func (s *realStore) fallBackToCut(follow func()) error {
	w, d := s.process.world, s.process.machine.disk
	w.reach(CutInStore)
	if d.files = s.cut.files; s.cut.keepUnsynced {
		d.noteSync()
	}
	d.unsynced = nil
	found, err := w.reopen(d.clone(w.dice, false).files)
	if _, before := s.model.Crash(); err == nil && !sameCheckpoint(found, before) {
		w.reach(CutAfterCommit)
		follow()
	}
	return errDisk
}

// reopen opens a store and closes it, which also deletes the files that it no longer needs.
func (w *world) reopen(files *vfs.MemFS) (state.Checkpoint, error) {
	s, checkpoint, err := store.Open(w.shape.store.config(files, nil))
	if errors.Is(err, state.ErrBadBlock) {
		return w.reopen(files)
	}
	if err == nil {
		err = s.Close()
	}
	return checkpoint, err
}

// spoilTable flips a bit in one of the store's files, cuts it short or deletes it. The store must notice by itself.
func (w *world) spoilTable(m *machine) {
	if !w.mayHarm(m) {
		return
	}
	m.restart(w.anyEnding(), w.outage())
	files := m.disk.files
	if len(storeFiles(files)) == 0 {
		return
	}
	if _, err := w.reopen(files); err != nil {
		return
	}
	w.reach(TableSpoilt)
	m.disk.harmed = true
	paths := storeFiles(files)
	if tables := slices.DeleteFunc(slices.Clone(paths), func(path string) bool { return !strings.HasSuffix(path, ".table") }); len(tables) > 0 {
		paths = pick(w.dice, paths, tables)
	}
	path := pick(w.dice, paths...)
	data := readFile(files, path)
	w.logf("%v has %s spoilt", m, path)
	// A small table is mostly its index and properties, which lie after its keys.
	if at := int(w.dice.Float64() * float64(min(len(data), pick(w.dice, 100, 100, len(data))))); w.dice.chance(0.9) && len(data) > 0 {
		data[at] ^= 1 << w.dice.IntN(8)
		writeFile(files, path, pick(w.dice, data, data, data, data[:at]))
	} else {
		must(files.Remove(path))
		syncStoreDir(files)
	}
}

func storeFiles(fs *vfs.MemFS) (paths []string) {
	names, _ := fs.List(storeDir) // A store that never ran has no files.
	slices.Sort(names)
	for _, name := range names {
		path := fs.PathJoin(storeDir, name)
		if info, err := fs.Stat(path); err == nil && !info.IsDir() {
			paths = append(paths, path)
		}
	}
	return paths
}

// readFile returns nil if there is no such file.
func readFile(fs *vfs.MemFS, path string) []byte {
	file, err := fs.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	must(err)
	return data
}

func writeFile(fs *vfs.MemFS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	must(err)
	defer file.Close()
	_, err = file.Write(data)
	must(err)
	must(file.Sync())
	syncStoreDir(fs)
}

func syncStoreDir(fs *vfs.MemFS) {
	dir, err := fs.OpenDir(storeDir)
	must(err)
	defer dir.Close()
	must(dir.Sync())
}

// awaitSearches waits as an operator does before taking a node away. A spoilt table that is not found yet would make that a second fault.
func (w *world) awaitSearches() {
	if w.reached[TableSpoilt] == 0 {
		return
	}
	w.runUntil(func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return m.disk.harmed && m.process != nil && !m.process.store.searched })
	})
	w.settle()
}
