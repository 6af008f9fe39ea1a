package longlog

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"github.com/parcelwise/waybill/internal/base/durable"
)

// Open opens the log of a cluster with so many shards, and makes each replica's end where its state in the store does.
func Open(config Config, shards int, replicas []Replica) (*Log, error) {
	l := &Log{config: config, shards: shards, lost: map[uint64]bool{}}
	for i := range l.tracks {
		k, slots := &l.tracks[i], (shards+tracks-1-i)/tracks
		k.shards, k.active.chains, k.frozen.chains = make([]shardLog, slots), make([]chain, slots), make([]chain, slots)
	}
	m, err := l.readManifest()
	if manifestIsLost(err) {
		l.note(l.join(manifestName), err)
		m, err = manifest{own: newSeries(0)}, l.startAfresh()
	}
	if err != nil {
		return nil, err
	}
	l.own, l.openedAt, l.savedAt = m.own, m.clock, m.clock
	l.NoteRenewed(m.renewed)
	l.clock.Store(int64(m.clock))
	l.keep.Store(math.MaxInt64)
	if ahead := l.follow(m.shards, replicas); ahead && !l.own.empty() {
		l.dropLast()
	}
	l.measure()
	return l, l.removeLitter()
}

func manifestIsLost(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errGarbled) || durable.BadSector(err)
}

func (l *Log) startAfresh() error {
	files, dir := l.config.FS, l.config.Dir
	if err := errors.Join(durable.Discard(files, dir), files.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	return durable.SyncOn(files, files.PathDir(dir))
}

// follow gives each replica what the manifest has of it. It reports whether the last checkpoint never reached the store.
func (l *Log) follow(known []listed, replicas []Replica) (ahead bool) {
	byShard := map[uint32][]shardLog{}
	for _, s := range known {
		byShard[s.shard] = append(byShard[s.shard], s.shardLog)
	}
	for _, r := range replicas {
		s := l.startingAt(r)
		for _, candidate := range byShard[r.Shard] {
			// One that ends too soon has lost its newest volumes. That is a gap like any other.
			if candidate.generation == r.Generation && candidate.prior <= r.Applied.Index {
				s = candidate
			}
		}
		if s.filed.Index != r.Applied.Index {
			ahead, s.filed = ahead || s.filed.Index > r.Applied.Index, r.Applied
		}
		s.thawed, s.cut = s.filed, s.filed
		k, slot := l.trackOf(r.Shard)
		k.shards[slot] = s
	}
	return ahead
}

// startingAt returns a log without entries.
func (l *Log) startingAt(r Replica) shardLog {
	at := r.Applied
	return shardLog{generation: r.Generation, base: at.Index, since: l.own.next, thawed: at, filed: at, cut: at, prior: at.Index}
}

// dropLast forgets the newest volume. Its entries will be applied again.
func (l *Log) dropLast() {
	l.own.next--
	last := l.openVolume(volumeID{number: l.own.next})
	if last.close(); last.err == nil {
		l.own.end = last.start
	}
	l.each(func(_ uint32, s *shardLog) { s.since = min(s.since, l.own.next) })
}

// removeLitter deletes the volumes that a crash left outside any series.
func (l *Log) removeLitter() error {
	used := map[uint64]bool{}
	for _, s := range l.allSeries() {
		used[s.id] = true
		l.lastSeries.Store(max(l.lastSeries.Load(), s.id))
	}
	if err := l.config.FS.MkdirAll(l.join(copiesName), 0o755); err != nil {
		return err
	}
	copies, err := l.volumesIn(l.join(copiesName))
	for _, id := range copies {
		if !used[id.series] {
			l.lastSeries.Store(max(l.lastSeries.Load(), id.series)) // Its name may stay taken.
			err = errors.Join(err, l.remove(l.path(id)))
		}
	}
	for _, path := range l.filesOf(volumeID{number: l.own.next}) {
		err = errors.Join(err, l.freeName(path))
	}
	return err
}

func (l *Log) volumesIn(folder string) (ids []volumeID, _ error) {
	names, err := l.config.FS.List(folder)
	slices.Sort(names)
	for _, name := range names {
		var id volumeID
		if _, bad := fmt.Sscanf(name, volumeName, &id.series, &id.number); bad == nil && l.path(id) == l.config.FS.PathJoin(folder, name) {
			ids = append(ids, id)
		}
	}
	return ids, err
}
