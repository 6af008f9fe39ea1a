package sim

import (
	"bytes"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/parcelwise/waybill/internal/base/cluster"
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

// LongLogMended is too rare for every family of seeds to reach.
const LongLogMended Mark = "a gap in a long log was filled from another replica"

// mendLongLog plays package node. It follows a reading of the whole log, which has met every gap.
func (w *world) mendLongLog(m *machine) {
	log := m.process.core.LongLog()
	for gaps := log.TakeGaps(); len(gaps) > 0; gaps = log.TakeGaps() {
		for _, gap := range gaps {
			mends := func(peer cluster.Node) bool {
				var piece bytes.Buffer
				must(w.machine(peer.ID).process.core.LongLog().Export(&piece, gap, 1))
				mended, err := log.Mend(gap, &piece)
				must(err)
				return mended
			}
			if slices.ContainsFunc(m.process.core.LivePeers(gap.Shard), mends) {
				w.reach(LongLogMended)
			}
		}
	}
}
