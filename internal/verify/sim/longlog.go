package sim

import (
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// LongLogSpoilt is no harm to a disk: any number of nodes must bear it.
var LongLogSpoilt = mark("a file of the long log had a bit flipped, or was deleted")

// fragileLog is the size of the long logs that are spoilt at some starts.
const fragileLog = 16384

func (m *machine) maySpoilLongLog(dir string) {
	if w := m.world; w.shape.retainedLog == fragileLog && !w.calm {
		d := newDice(uint64(w.now))
		if paths := m.disk.pathsUnder(dir); len(paths) > 0 && d.chance(0.5) {
			m.spoilLongLog(d, pick(d, paths...))
		}
	}
}

func (m *machine) spoilLongLog(d dice, path string) {
	m.world.logf("%v has %s spoilt", m, path)
	m.world.reach(LongLogSpoilt)
	content := m.disk.content(path)
	if len(content) == 0 || d.chance(0.3) {
		must(m.disk.files.Remove(path))
		return
	}
	file, err := m.disk.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	must(err)
	content[d.IntN(len(content))] ^= 1
	_, err = file.WriteAt(content, 0)
	must(err)
	must(file.Close())
}

// pathsUnder returns all files under a folder, in order.
func (d *disk) pathsUnder(dir string) (paths []string) {
	names, _ := d.files.List(dir) // It may not exist yet.
	slices.Sort(names)
	for _, name := range names {
		path := d.files.PathJoin(dir, name)
		if info, err := d.files.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, d.pathsUnder(path)...)
		} else {
			paths = append(paths, path)
		}
	}
	return paths
}

func (d *disk) content(path string) []byte {
	file, err := d.files.Open(path)
	must(err)
	defer file.Close()
	content, err := io.ReadAll(file)
	must(err)
	return content
}
