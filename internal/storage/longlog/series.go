package longlog

import (
	"errors"
	"fmt"
	"io/fs"
	"math/bits"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	copiesName = "copies"
	volumeName = "%d-%d.vol"
	textsName  = "%d-%d.texts"
)

// A series is volumes with consecutive numbers, from 1 on, less the oldest.
//
// Their tables form a Fenwick tree. Volume n speaks for the span(n) volumes that end with it: it has a row for
// every shard with entries in any of them, if only to give its last index. So an entry is found in about
// log2(n) tables, though a shard that is idle has no row in most.
type series struct {
	// id is 0 for the node's own.
	id          uint64
	first, next uint64
	// start and end count the bytes of all volumes before first, and before next, with their texts.
	start, end uint64
	// made is when the first was. In a copy that goes by its newest entry, and began by its oldest.
	made, began time.Duration
}

func newSeries(id uint64) series { return series{id: id, first: 1, next: 1} }

func (s *series) empty() bool { return s.first == s.next }

func span(number uint64) uint64 { return number & -number }

func (s *series) add(size uint64, made time.Duration) {
	if s.empty() {
		s.start, s.made, s.began = s.end, made, made
	}
	s.next, s.end = s.next+1, s.end+size
}

// A volumeID is a series' id and a number in it.
type volumeID struct{ series, number uint64 }

func (l *Log) path(id volumeID) string {
	name := fmt.Sprintf(volumeName, id.series, id.number)
	if id.series == 0 {
		return l.join(name)
	}
	return l.join(copiesName, name)
}

// textsPath is that of the file that one of the node's own volumes has borrowed from, if it has.
func (l *Log) textsPath(id volumeID) string {
	return l.join(fmt.Sprintf(textsName, id.series, id.number))
}

// filesOf returns the paths of a volume and of any texts, in the order in which they are deleted.
func (l *Log) filesOf(id volumeID) []string {
	if id.series == 0 {
		if _, err := l.config.FS.Stat(l.textsPath(id)); !errors.Is(err, fs.ErrNotExist) {
			return []string{l.textsPath(id), l.path(id)}
		}
	}
	return []string{l.path(id)}
}

// Folders returns those of a log in dir, the outer first.
func Folders(files vfs.FS, dir string) []string {
	return []string{dir, files.PathJoin(dir, copiesName)}
}

func (l *Log) join(names ...string) string {
	return l.config.FS.PathJoin(append([]string{l.config.Dir}, names...)...)
}

// current returns a copy of a series.
func (l *Log) current(s *series) series {
	l.mu.Lock()
	defer l.mu.Unlock()
	return *s
}

func (l *Log) update(s *series, to series) {
	l.mu.Lock()
	defer l.mu.Unlock()
	*s = to
}

// A search looks in a series for the first row of a shard that reaches an index.
type search struct {
	*reader
	in    series
	shard uint32
	index uint64
}

func (s *search) run() (*volume, row) { return s.among(0, 1<<bits.Len64(s.in.next)) }

// among searches the volumes that lie strictly between after and after+width. It returns nil if none has such a row.
func (s *search) among(after, width uint64) (*volume, row) {
	middle := after + width/2
	switch {
	case width == 1:
		return nil, row{}
	case middle >= s.in.next:
		return s.among(after, width/2)
	case middle < s.in.first:
		return s.among(middle, width/2)
	}
	v := s.open(volumeID{s.in.id, middle})
	found, ok, err := v.find(s.shard, s.index)
	// A table that can't be read rules nothing out.
	if ok || err != nil {
		if earlier, row := s.among(after, width/2); earlier != nil {
			return earlier, row
		}
	}
	if ok {
		return v, found
	}
	return s.among(middle, width/2)
}
